# C401, C402: small jobs keep a large one queued

**C402 is open. Found by** a tester of the core.

**How it showed.** A job for two thirds of the disk stayed queued behind a tiny one whose input hung, and held back every long job (C401). Small jobs of 36 s each that overlapped starved it (C402).

**Cause.** `lack_of_disk` doubled a job's need as soon as any other had started. `make_way` assumed that all started jobs would end. It also stops holding back brief jobs once one has run for 20 s.

**Fix of C401.** The margin is the smaller of the job's need and what the others have reserved. A job holds nobody back for room that a paused job has. `test_a_tiny_job_that_never_ends_keeps_no_large_one_waiting` tests the margin. `test_a_job_that_waits_for_disk_is_logged_once` had relied on the doubling to make its job wait, and now really leaves it too little disk.

**Cost.** A large job beside small ones has less margin, so it may pause for disk where it would have waited.

**What was tried for C402,** which now takes a job that does not fit beside the small ones. A user whose brief job has passed the waiting one and stayed was barred from passing again (`../patches/admission-and-queueing.patch`). In the simulator that held back no job at all. The likely reason is that `lack_of_disk` counts the present files of the jobs that it supposes gone, so that holding back never seems to help. `small_jobs_that_last_do_not_starve_a_large_one` is expected to fail.
