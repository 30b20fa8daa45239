# H43. Under many jobs, a worker whose input hangs keeps its work (open)

**How it showed.** In [the check of the promises](the-promise-checks.md) at 1ed84653, the shared models hung on one worker for 42 s. Seven jobs waited for that worker throughout, and said so. Some of them did not read that folder at all. A second strike held three jobs for 33 s.
Promises 14 and 56 say that the others take over.

**The cause** has not been looked for. Earlier runs did not show it, so a recent change to how stalled calls are handled may have brought it.

**The test.** `test_many_jobs_finish_although_one_workers_input_hangs` in `tests/cluster/test_hangs.py`, which has not yet failed. The check shows it with `--faults hung_input --nodes 5`.
