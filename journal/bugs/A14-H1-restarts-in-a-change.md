# A14, H1. Restarts during a change of voters paused the cluster for good

**How it showed.** Two of four nodes restarted just after a promotion (A14), or two of three restarted within a second (H1). No disk was touched, and the cluster never came back.

**The cause.** In A14, running members counted among four while their logs on disk said three, so the others thought themselves not needed. In H1 the leader decided to remove a stopped voter with no quorum running, and did so after that very voter had come back.

**The fix.** A stopped voter leaves it to a running majority for only 5 s. A voter is removed only if those who stay and run are a quorum, and if a second round of greetings agrees after the two writes. Two more writes follow each change, so that the logs know it to be committed.
Any other pause with every log at hand ends in [the automatic recovery](A3-A4-every-voters-log.md).

**Tests.** `test_two_restarts_just_after_a_fourth_voter_...` and `test_a_cluster_comes_back_after_two_of_its_three_nodes_restart`; `no_voter_is_removed_unless_those_who_stay_are_a_quorum`.

**The cost.** Two more small writes for each change of voters, and one more round of greetings for each removal.
