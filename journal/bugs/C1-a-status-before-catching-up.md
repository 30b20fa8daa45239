# C1. A restarted node answered before it had caught up

**Who found it.** A tester who recorded clients under faults.

**How it showed.** A node that had heard the leader once, and was then cut off, showed round 21 of a job that had passed round 1,000 before the restart.

**The cause.** The first news counted as catching up, though it holds only 32 KiB of ledgers.

**The fix.** The leader notes what the node lacks at its first news, and says when it has all that.

**The test.** `test_a_node_that_has_heard_the_leader_shows_no_job_until_it_has_caught_up`.

**The cost.** A node that is far behind serves no stream and no fetch until it has caught up. News has one more field.
