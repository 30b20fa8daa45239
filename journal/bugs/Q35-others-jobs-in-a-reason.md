# Q35: others' jobs in a reason

**Found by** a reader of the promises, in the page on security.

**How it showed.** A job that waited for disk named the three largest ended jobs and their owners, whoever they were. Two more reasons had another job's id: that of the job before it in line, and that of the job to which it gave way.

**The cause.** The leader words a reason once, and does not know who will read it.

**The fix.** A reason says only what all who can see its job may know. It names the largest ended jobs of its own owner, and none if the job is shared. The other two reasons name no job, and nor does the line in the log, which `seamline log` shows to both owners. An operator sees all jobs with `seamline jobs`.

**The test** is `test_the_reason_why_a_job_waits_names_nobody_elses`.

`test_a_huge_job_lets_small_ones_in_and_gives_way_to_the_nightly_run` had demanded the other job's id in the reason. It now demands the cause, and forbids the id.
