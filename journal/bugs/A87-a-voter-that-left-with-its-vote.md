# A87. A voter said that it had handed everything over, and left with its vote

**How it showed.** A tester of the operator's tools killed two nodes of four just after a third had handed over its copies. Twenty seconds later `cluster leave` succeeded, and deleted that node's disk. The other two came back, and waited for ever for its log.
It took no fault where only three seeds had etcd: draining two of them took the quorum away.

**The cause.** A leaving node waited 20 s for its vote to move, and then went on as if it had.

**The fix.** It waits for as long as it is listed as a member of etcd, keeps that member running, and logs why every 20 s.
At first it had handed over its work by then. A tester of the fix showed that jobs could pause beside such a node, and that `cluster recover` would not found etcd on it. So the vote now moves first, and a leaving node may be a first voter if no other can.
The next tester showed that a node which had to stay then never got a new member if it lost its own. It now takes a vote again while fewer than three others have one.

**The tests.** `test_a_voter_stays_until_another_node_can_take_its_vote` and `test_a_node_that_may_not_leave_goes_on_voting` in `tests/cluster/test_leaving.py`.

**The cost.** A voter that nobody can replace no longer stops, but works on. A drain begins to move copies only once the vote has moved, and a node that is then not allowed to go has given up its vote all the same.
