# H43. Jobs whose input hung took a worker's threads one after another

**How it showed.** In [the check of the promises](../the-promise-checks.md) at 1ed84653, the shared models hung on one worker for 42 s. Seven jobs waited for that worker throughout, and some of them did not read that folder at all.
A second strike held three jobs for 33 s. Promises 14 and 56 say that the others take over.

**The cause** is as old as [H5's fix](H5-input-or-output-that-hangs.md). A task that hangs kept its thread until it stalled, and only then could the next job find out that it hangs too. That took 15 s for the first job and 4 s for each further one.
And the 4 s held only while a stalled call existed. A small job ends as soon as its work has moved, and takes its stalled call with it, so the next job had 15 s again.

**The fix.** There are two rules.

- A task that has neither computed nor read for 1 s is *blocked*. It is still waited for and its memory still counts, but another job may start a task in its place. So all jobs run into the hang side by side, and the rest go on.
- A call that hung until it was ended keeps the limit at 4 s for another 30 s.

**The test.** `test_many_jobs_go_on_although_one_workers_input_hangs` in `tests/cluster/test_hangs.py`. The test that came with the report could not fail: its jobs began after the fault, and so hung while opening, which takes no solver's thread.

**The cost.** While reads take over a second, a node can have more tasks than `--threads`, within its memory. A node that holds over half of its memory still finds out job by job, at 4 s each.
Without that limit the fix broke [H26](H26-the-memory-of-stalled-calls.md), whose test caught it.
