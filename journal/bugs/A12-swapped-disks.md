# A12. Swapped disks cost a voter its data

**How it showed.** After a power cut two nodes started on each other's disks. The cluster wiped a voter that it needed, and stayed paused.

**The cause.** A member started at another member's address, where etcd's leader took it for stopped.

**The fix.** Such a member stays stopped. Every log is at hand, so the nodes then [recover by themselves](A3-A4-every-voters-log.md).

**Test.** `test_the_nodes_recover_by_themselves_when_two_disks_change_places`.

**The cost.** A pause of about 20 s in that case.
