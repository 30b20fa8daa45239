# C602: `cluster recover` reported another side's recovery

**Found by** a tester of faults.

**How it showed.** Two of five nodes were cut off and recovered, by an operator who could reach all five. The command said nothing of a suspension, and the users got 503 for the remaining eight minutes.

**The cause.** The command asks twice: to recover, and for the outcome. While the survivors were busy they answered 503, so the client moved on to a node of the other side. That told of its own earlier recovery, with its jobs and without a suspension.

**The fix.** The first answer names the new identity, and the second request carries it. A node answers only if it has that identity, has had it, or has one that descends from it. To ask only the survivors' addresses would fail behind a tunnel or a load balancer.
The first answer also says whether tokens are suspended, so the command tells that even if it cannot wait for the outcome.

**The test** is `test_a_recovery_beside_a_quorum_reports_its_own_jobs_and_suspension`.
