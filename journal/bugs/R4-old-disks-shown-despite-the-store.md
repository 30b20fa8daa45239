# R4: old disks were shown despite the store

**Found by** a tester who checked a record of clients' requests.

**How it showed.** All three nodes came back on old copies of their disks. Submissions were refused, but `seamline jobs` listed a forgotten job and lacked a confirmed one, marked as unconfirmed.

**Cause.** A node without a leader counted as caught up once most voters had nothing newer. That asks only disks.

**Fix.** With a store, only a leader's news can catch a node up, and a leader sends none before the arbiter has accepted it.

**Test.** `test_no_node_shows_the_jobs_of_old_disks` in `tests/cluster/test_faults_of_the_store.py`.

**Cost.** With a store, a node that has heard no leader since it started answers 503 with the reason, and no longer gives an unconfirmed status.
