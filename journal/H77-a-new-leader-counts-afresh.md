# H77. A new leader counts a job's standstill afresh (open)

**How it showed.** In [the check of the promises](the-promise-checks.md), jobs had been paused for 30 s on disks that could not be read. A node came back, the leader resumed them in vain, and for 83 ms they were `running` without a reason.

**The cause.** [H23's fix](H23-resumed-in-vain.md) keeps a reason once a job has made no progress for 24 s, but only the leader's memory has that clock (`Standstill::since`). This leader had led for 21 s.
So any job that stands still loses its reason for up to 24 s at each change of leader. [H62](H62-a-reason-that-began-again.md) was the same fault for outputs.

**What was tried.** Nothing yet. The next leader has to learn when the job last got further, or else give a reason sooner for a job that it has taken over.

**The test.** `test_a_new_leader_goes_on_saying_why_a_job_stands_still` in `tests/cluster/test_hangs.py`, which is expected to fail.
