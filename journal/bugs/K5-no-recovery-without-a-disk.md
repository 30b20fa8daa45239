# K5: a cluster with a store could not be recovered without a disk

**Found by** a tester of stores.

**How it showed.** All disks were emptied. `cluster recover` said that no node had a cluster, though the store had all of it.

**Cause.** The arbiter's name comes from the cluster's identity, which only the disks had.

**Fix.** The arbiter now names its owner: the hash of the cluster's authority, and its `--cluster-id`. Where no survivor has an identity, a recovery takes that of the one arbiter with this owner. It refuses if there are several, and names them. An arbiter that an earlier release has left has no owner, and is [never taken](X223-a-recovery-takes-anothers-cluster.md).

**An option that lost.** To take any arbiter that is alone would let a mistyped URL fence off somebody else's living cluster.

**Tests.** `test_a_cluster_without_any_disk_is_recovered_from_its_store` and the one after it in `tests/cluster/test_recovering_with_a_store.py`.

**Cost.** A new field in the arbiter. Without the credentials there is still no such recovery.
