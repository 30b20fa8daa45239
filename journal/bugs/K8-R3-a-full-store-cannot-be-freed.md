# K8, R3: a full store could not be freed

**Found by** a tester of stores and workers, and independently by a tester who checked a record of clients' requests.

**How it showed.** Once the store answered every PUT with 507, there was no leader. `forget`, `cancel`, `user revoke` and `fetch` all failed. Nothing was lost.

**Cause.** Every change must first write the arbiter, and every node's probe is a write too. The collector deletes only after a confirmed `forget`. A paused job's packs took any room that appeared.

**Fix.** The leader keeps a reserve of ballast in the store. A write of the arbiter or the backup that finds no room deletes a piece, and leaves a marker. A node that has been refused, or has just started, writes nothing for its jobs while that marker is there. The leader removes it once the ballast fits again. A 507, and Ceph's and MinIO's codes for a quota, now fail at once. A store with the cluster's id may be read without passing the probe's write.

**A first attempt** paused jobs without naming the store. The probe's few bytes still fitted, and its success cleared the error. It now does so only if no other write has lately failed.

**What it leaves.** If somebody else takes the room that the ballast frees, or the quota is lowered far below what is stored, no change can be confirmed until there is room.

**Test.** `test_forgetting_frees_a_full_store` in `tests/cluster/test_faults_of_the_store.py`, and the first in `tests/cluster/test_poor_stores.py`.

**Cost.** 2 MiB of the store, and the size of the backup. One listing a minute, and one read before a node's first write.
