# G11. Watchers of an ended job filled a node

**Who found it.** A tester of guards and limits.

**How it showed.** With 1,000 streams on an archived job, a node passed its memory, and the leader stepped down.

**The cause.** Every stream gathered its reports at once, outside any quota, and each that waited for a second read them from etcd too.

**The fix.** A node gathers reports for eight watchers at a time, and four of one job. At most four of its reads are out in etcd. A stream that is over 64 rounds behind takes one of four turns.

**A fix that was not enough.** With only the gathering bounded, the node kept to its memory, and still lost the lead. Events are made on the threads that carry its packets, and nothing limited how many streams did that at once.

**The test.** `test_a_crowd_that_watches_an_ended_job_does_not_fill_the_node`.

**The cost.** Watchers that are far behind wait for each other.
