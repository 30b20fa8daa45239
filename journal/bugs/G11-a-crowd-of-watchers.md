# G11. Watchers of an ended job filled a node

**Who found it.** A tester of guards and limits.

**How it showed.** With 1,000 streams on an archived job, a node passed its memory, and the leader stepped down.

**The cause.** Every stream gathered its reports at once, outside any quota, and each that waited for a second read them from etcd too.

**The fix.** A node gathers reports for eight watchers at a time, and four of one job. At most four of its reads are out in etcd.

**The test.** `test_a_crowd_that_watches_an_ended_job_does_not_fill_the_node`.

**The cost.** A watcher that has had no turn in 12 s gets 503.
