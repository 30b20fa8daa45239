# K9, R18. One job's lack of disk stopped everybody

**How it showed.** A job that outgrew its disk paused all jobs for good. So did one that could never have three copies on unequal disks.

**The cause.** A node that turned away one entry reported a disk error, and so was unfit for all. Admission compared only sums.

**The fix.** A node reports an overflow for each job, whether of copies or of spills, and is unfit only for that job. A job beyond its estimate leaves the others what they have yet to use of theirs, and the last thirty-second before the limit is kept for small jobs: see `storage::room`. A paused job that spills gives up its runners. Admission counts at most one copy for each machine.

**The test.** `test_budget.py::test_a_job_that_outgrows_the_disk_keeps_to_it_and_pauses_alone` and `test_a_job_whose_copies_cannot_fit_on_different_machines_is_refused`.

**The cost.** A report has a new field. While the disks are full, a new job that is not small waits.
