# One node with a stray `--store` bound the cluster to it

**Found by** a tester of stores, as a lead from reading. Four tries had not shown it.

**How it showed.** It takes the user's own etcd, so that one node can lead alone. After an outage the node with the flag came back first, claimed the lead after 12 s, and shut the others out for good.

**Cause.** The silence of the others was taken for the operator's wish to add a store.

**Fix.** Before the claim that would bind the cluster, a node greets the others. Every core node that answers must have been given the same store, and they must be a majority of the replicas, and more than one if the last leader heard more. An operator's recovery checks the first of these too. Greetings also spread the name of a store that the cluster has.

**Test.** `test_a_stray_flag_on_the_first_node_that_is_back_gives_the_cluster_no_store` in `tests/cluster/test_recovering_with_a_store.py`.

**Cost.** One round of greetings before that claim.
