# K13: a leader with another store

**Found by** a tester of stores and workers.

**How it showed.** One node was started with another endpoint, which had a bucket of the same name. It came to lead, made a second arbiter there, and confirmed a job and a revocation. A recovery from the true store lost both.

**Cause.** The cluster was bound to its store's URL. The id was compared only for each job, and a missing id or arbiter was simply created.

**Fix.** A claim to lead records the store's id. A node that finds another id, or none, does not use that store and makes no claim. A leader creates a missing arbiter only beside its own id. A store that was really emptied looks the same, so the message gives the id, and the operator can write it there. The lost results are then computed again.

**Test.** `test_a_node_that_finds_another_store_leads_only_once_that_has_the_clusters_id` in `tests/cluster/test_faults_of_the_store.py`.

**Cost.** A new field in etcd. A cluster whose store has been emptied has no leader until its operator acts. It used to go on with new jobs.
