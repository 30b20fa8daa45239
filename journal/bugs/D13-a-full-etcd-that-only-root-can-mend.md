# Nobody was told that a full etcd needs its root user

**Found by** a reviewer of the code.

**How it showed.** With a login for our keys alone, clients got "database space exceeded" for ever, though the manual said that the nodes make room.

**Cause.** etcd lets only root defragment. No node can get round that, but the reason gave no remedy.

**Fix.** The reason and the manual give the commands.

**Test.** `test_nodes_that_may_not_defragment_a_full_etcd_say_how_its_root_can`.

**Cost.** None.
