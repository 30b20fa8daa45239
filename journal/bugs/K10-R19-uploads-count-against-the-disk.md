# K10, R19. Uploads took a node past `--disk`

**How it showed.** With `--disk 112MiB`, uploads and one job filled 160 MiB.

**The cause.** The room for logs left blobs out, and a blob that a job names was always taken.

**The fix.** Blobs count wherever the disk's room is worked out, and none is taken beyond fifteen sixteenths of it.

**The test.** `test_budget.py::test_a_job_that_outgrows_the_disk_keeps_to_it_and_pauses_alone[uploaded]`.

**The cost.** An uploaded job on a tight disk pauses sooner.
