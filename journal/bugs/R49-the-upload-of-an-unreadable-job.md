# R49. A node deleted the upload of a job that was in a file it could not read

**How it showed.** A recovery missed the only node that knew a job. That node returned, and its segments gave errors for over an hour. When they could be read the job [came back](R25-files-that-a-recovery-could-not-read.md), but its upload was gone.

**The cause.** The leader said that the node knew every job, which was true only of the jobs that the leader knew.

**The fix.** That word counts for nothing while a segment that the node has not read is set aside, unless a leader has checked the whole disk since the last recovery (`Mirror::may_lack_a_job`). This guards the results of [displaced jobs](R45-R48-more-of-a-displaced-job.md) too.

**The test.** `an_upload_stays_while_its_job_may_be_in_a_file_that_cannot_be_read`, in the simulator.

**The cost.** A node with a segment that it could not read at its start, and that has been unreadable ever since a recovery, frees no uploads. Of forgotten jobs it keeps [only those results](R51-results-beside-an-unreadable-file.md) that are a rival's or were recomputed from round 0. Remove the file that its log names, and restart it.
