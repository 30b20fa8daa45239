# H87. A job that starts again from round 0 does not say so (open)

**How it showed.** In [the check of the promises](the-promise-checks.md), a partition took every copy of some shards of two jobs, whose other logs had been folded. So the leader rewound both to round 0.
Their clients had seen no round for over 30 s, and the status was still `running`, with no reason. In a staged case that lasted for all of the 35 s that were watched. It breaks promise 19, and loses nothing.

**The cause.** A rewound job has nothing new to report until it has caught up, which takes about as long as it had run. Meanwhile `Standing::progress_to_report` gives 0.
`Job::note_standstill` takes each round that is made again for progress, so it gives no reason either. The `recomputed` event comes only at the end. Lost shards that are recomputed without a rewind do get a reason after 24 s.

**What was tried.** Nothing yet. `Job::waits_for` should give a reason while the frontier is behind the saved rounds, at the latest once that has lasted for 24 s.

**The test.** `test_a_job_says_why_it_saves_no_round_while_it_is_recomputed` in `tests/cluster/test_disks.py`, which is expected to fail. It takes almost two minutes, since the job must run for longer than the promised 30 s, twice.
