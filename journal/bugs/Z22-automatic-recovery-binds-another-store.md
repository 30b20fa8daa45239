# Z22: an automatic recovery binds the cluster to the wrong store, and shuts it out of its own

**Kind:** hang. Promises 10, 22 and 211, and cluster.md: a node that finds another store "does not use it and cannot lead". **Found by** a tester of recoveries. **Caused by a fix:** the hang is, by 3b407f58. Before it the node led too (K13), but the cluster worked again once that node was corrected.

**Steps.** Four nodes with `--store` finish a job, and lose power. One comes back with an empty disk and an endpoint that leads to another store, as a replaced machine may. The nodes recover by themselves, and that one wins the election. The test sees to that by delaying the others' probes. Then correct its endpoint, and start it again.

**Expected.** It never leads, as in the control, where it keeps its disk.

**Got.** It leads, makes an arbiter in the other store, and confirms. After the correction no node can lead: "it no longer has the objects of this cluster", though the store has them all. The message's remedy is to write the other store's id into the true one. A leader is then elected, but the earlier result cannot be fetched: "the job is kept in another store". It showed in 2 of 2 runs. It also showed with no delay, when all four had the wrong endpoint for one start. There `cluster recover` said that a quorum answers, and changed nothing.

**Cause.** `Election::read_leadership` expects no id while `leadership.recovering`, and a claim stores the node's own. Only `needs_backup` would then notice the wrong store, and `founding::succeed` leaves that off when there is a witness. `Attestation::check_store` compares the store's id only with the one that this node has just made there.

**Fix.** The founder of a recovery reads the arbiter, and puts that store's id into the new identity. Every node expects that id until the recovery is over, so one with another store cannot lead. An automatic recovery of a cluster that has had a store does not begin on a node that finds no backup there.

**An option that lost.** To let the leader step down when it finds no arbiter would still have made one in the wrong store, and the lead would have gone round in circles.

**Test.** `test_an_automatic_recovery_binds_the_cluster_to_no_other_store` in `tests/cluster/test_recovering_with_a_store.py`.

**Cost.** A new field in the identity. If the arbiter is really lost, the cluster waits for its operator.
