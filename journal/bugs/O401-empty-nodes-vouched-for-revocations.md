# O401: nodes on empty disks counted as having every revocation

**Found by** a tester of the operator's tools.

**How it showed.** A cluster on the user's own etcd lost that and two of its three disks. After a recovery from an old snapshot nobody was suspended, and a revoked operator's token worked. If the empty nodes stayed off, it was suspended.

**Cause.** `revocations::may_be_lost` asked only whether every core node answered.

**Fix.** A greeting says how many core nodes the sender's last leader had, which is 0 on an emptied disk. As many nodes with disks must be there as any of them has known. The same rule now holds for the nodes' own etcd if it has gone backwards or all its members are damaged, since its logs then prove nothing.

**Test.** `test_with_the_users_own_etcd_only_nodes_with_their_disks_rule_out_a_lost_revocation`.

**Cost.** More such recoveries need `user confirm`.
