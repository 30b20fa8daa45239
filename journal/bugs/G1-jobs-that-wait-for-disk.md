# G1. Jobs that waited for disk kept the leader busy

**Who found it.** A tester of guards and limits.

**How it showed.** With 8,000 ended jobs and 990 that waited for disk, a job of 0.1 s took half a minute, and the leader's log grew by 130 kB a second.

**The cause.** For each waiting job, every pass went over all jobs and sorted the ended ones. Each change of the free disk logged every waiting job again.

**The fix.** A pass looks only at the jobs in the view, and names the largest ended jobs once. A job is logged when it becomes queued.

**The test.** `test_a_job_that_waits_for_disk_is_logged_once` covers the log. The time was checked only with the tester's own steps, which take a minute.

**The cost.** The log no longer shows later reasons of a queued job. Its status does.
