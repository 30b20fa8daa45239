# A second power cut during an automatic recovery stopped the cluster

**Found by** a tester of disks.

**How it showed.** The nodes were killed just as the witness's new member of etcd had made its folder. Afterwards the witness said for ever that nothing could be salvaged from it.

**Cause.** A witness waits for every former member that it cannot read, and took this folder for one.

**Fix.** A member without a log has never held a commit, and is deleted. So is one that etcd refuses, if its log has no entry of any leader.

**Test.** `test_an_automatic_recovery_does_not_wait_for_a_member_that_never_had_a_log`.

**Cost.** None.
