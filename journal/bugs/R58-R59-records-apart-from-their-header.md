# R58, R59. Records of a job were dropped if they were read apart from its header

**How it showed.** In an attack on [R50](R50-the-logs-of-a-displaced-job.md) with random faults. A recovery missed the only node that knew a finished job. That node returned unable to read some of its segments, and later could.
The job then came back at an early round, and failed since its input was gone. Its result was on that disk all the time.

**R58. The key had gone to a rival.** Records without a header were deleted as those of a submission that had lost, though the header was in a segment that had yet to return. So were records that returned after the job had been displaced.
Now the former wait while a segment is set aside, and the latter go to the displaced job.

**R59. It took no rival.** A summary that was read without its header counted as taken, so it no longer waited for that header. But the mirror takes nothing without one. Now it waits.

**The tests.** `a_displaced_job_keeps_the_records_that_come_back_apart_from_its_header` and `a_summary_waits_for_a_header_that_cannot_be_read`, in the simulator.

**The cost.** A rival's records without a header keep their room while any segment is set aside.
