# H87. A job that starts again from round 0 did not say so

**How it showed.** In [the check of the promises](../the-promise-checks.md), a partition took every copy of some shards of two jobs, whose other logs had been folded. So the leader rewound both to round 0.
Their clients had seen no round for over 30 s, and the status was still `running`, with no reason. In a staged case that lasted for all of the 35 s that were watched. That broke promise 19, and lost nothing.

**The cause.** A rewound job has nothing new to report until it has caught up, which takes about as long as it had run. Meanwhile `Standing::progress_to_report` gives 0.
`Job::note_standstill` took each round that was made again for progress, so it gave no reason either. The `recomputed` event comes only at the end. Lost shards that are recomputed without a rewind do get a reason after 24 s.

**The fix.** Only a round that clients have not had counts as progress. So 24 s after its last one, the job says that it waits for its lost rounds to be recomputed, and goes on saying so until it has caught up.

**The cost.** Such a job is shown as `paused`, with `"standstill": true`, although it computes. No format has changed.

**The test.** `a_rewound_job_gives_a_reason_until_it_has_caught_up` in the simulator's `staged::standstills`. The staged case on four real nodes, three of which lost their logs after 50 s, now gives the reason too.
