# K1: a mistyped store was the cluster's for good

**Found by** a tester of stores and workers.

**How it showed.** A cluster was restarted with a bucket that did not exist. When that was corrected, every node asked for the mistyped URL. `cluster up` did the same after a store had been refused.

**Cause.** A node claimed the lead, and so bound the cluster to its URL, before its probe had passed. `cluster up` saved the flag as final before any node had started.

**Fix.** Only a node whose store has passed its probe makes a claim. `cluster up` lets the flag change until the nodes have come up with it once. If they have bound themselves meanwhile, they still refuse another.

**Test.** `test_a_store_that_never_worked_can_be_corrected` and `test_cluster_up_takes_another_store_after_one_was_refused` in `tests/cluster/test_faults_of_the_store.py`.

**Cost.** None. Such a leader could confirm nothing.
