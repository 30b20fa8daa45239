# AO3. The guard of `fetch` missed the answers that 0.6.0 had written

**Who found it.** A tester of the fixes for repeats. 0.6.0 has no guard at all.

**How it showed.** A keyed job was fetched with 0.6.0. After an upgrade the map was corrected, and a second `fetch` undid the corrections and exited with 0.

**The cause.** The guard looked for a commit of the job's step, and 0.6.0 records no steps. Its commits counted only for its state folders, and not for a cluster's jobs.

**The fix.** The guard counts any commit without a step that has the answer's name. That needs no knowledge of which release began the job.

**Test.** `test_a_fetch_knows_an_answer_that_was_committed_without_its_step` in `tests/cluster/test_repeated_steps.py`. It takes the steps out of a log, and so needs no older program.

**The cost.** A new job with the very answer that an earlier release once wrote at OUT needs `--overwrite` too, if the map has been updated since.
