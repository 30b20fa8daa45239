# C401, C402: small jobs keep a large one queued

**Open. Found by** a tester of the core.

A job for two thirds of the disk stayed queued behind a tiny one whose input hung, and held back every long job (C401). Small jobs of 36 s each that overlapped starved it (C402).

`lack_of_disk` doubles a job's need as soon as any other has started. `make_way` assumes that all started jobs will end, and stops holding back brief jobs once one has run for 20 s. The margin should be the smaller of the two needs, a paused job should count as staying, and a user whose job has passed and stayed should not pass again.

`test_a_tiny_job_that_never_ends_keeps_no_large_one_waiting` is expected to fail.

**What was tried** is in `../patches/admission-and-queueing.patch`. With the smaller margin that test passed 20 of 20 runs, and the simulator's seeds passed. But `test_a_job_that_waits_for_disk_is_logged_once` relies on the doubling (the patch has a successor), and a run of the other tests of queueing did not end in time, so the fix was taken back. Barring users held back no job in the staged test of C402, whose large job may never fit at all.
