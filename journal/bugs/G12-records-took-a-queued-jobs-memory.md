# G12: records took the memory of a queued job

**Found by** a tester of guards.

**How it showed.** The largest job that the memory admitted waited behind another, while a thousand tiny jobs ran. It then stayed queued on an idle cluster, and its reason gave only two amounts.

**The cause.** The records of ended jobs are held in memory, and are taken from that for jobs. The reason did not mention them.

**The fix.** If a job would not fit on idle nodes, and would without the records, its reason says so, and that ended jobs must be forgotten or a machine added. A job that waits for the disk of results has always been treated that way.

**What was not done.** The memory of a queued job could be kept from new records. One user's waiting job would then have every other user's submissions refused, for as long as it waits and runs. So the job still needs somebody to make room.

**The test** is `test_an_admitted_job_starts_on_an_idle_cluster_or_says_what_to_forget`. The fix costs nothing.
