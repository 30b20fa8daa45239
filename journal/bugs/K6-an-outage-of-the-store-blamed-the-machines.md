# K6: an outage of the store was blamed on the machines

**Found by** a tester of stores and workers.

**How it showed.** While the store hung or gave errors, jobs said that the leader could not be reached and that machines were needed, with every machine up.

**Cause.** Each new leader waited for the arbiter, and welcomed nobody. Only it knew why.

**Fix.** Such a leader writes its error into the leadership with its next claim, and the first that gets through removes it. A node without a leader gives that, or its own trouble with the store. The first attempt wrote it with the signs of life, and failed its test: a leader that waits for the arbiter sends none.

**Test.** `test_every_node_names_the_store_while_no_leader_can_write_there` in `tests/cluster/test_faults_of_the_store.py`.

**Cost.** A new field in etcd. For the first seconds of a pause, before a node that has failed leads again, the old words may still show. The tester also once saw a store that took 4.5 s for every answer stop a cluster, since a lease lasts 4 s. That is unchanged.
