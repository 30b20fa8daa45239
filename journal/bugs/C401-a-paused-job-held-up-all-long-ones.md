# C401, C402: small jobs kept a large one queued

**Found by** a tester of the core.

**How it showed.** A job for two thirds of the disk stayed queued behind a tiny one whose input hung, and held back every long job (C401). Small jobs of 36 s each that overlapped starved it (C402).

**The cause.** `lack_of_disk` doubled a job's need as soon as any other had started, and `make_way` assumed that all started jobs would end.

**The fix.** The margin is the smaller of the two needs, and a paused job counts as staying.

**What is left.** `make_way` stops holding back brief jobs once one has run for 20 s, so those can still starve a job that needs the disks to itself. `../patches/admission-and-queueing.patch` bars their users from passing again. That held back no job in its staged test, whose large job may never fit at all.

**The test** is `test_a_tiny_job_that_never_ends_keeps_no_large_one_waiting`.
