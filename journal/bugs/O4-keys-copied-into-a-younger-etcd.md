# A cluster whose keys were copied into a younger etcd could not be recovered

**Found by** a tester of the operator's tools.

**How it showed.** The nodes said for ever that a member of etcd lags, and `cluster recover` failed.

**Cause.** The mark that detects a restore names a revision. A member at or below that was taken to lag, but a new etcd is there too, and nothing wrote to it.

**Fix.** The mark and the revision are then read in one transaction. No member of the first etcd can have the mark before it was written, so this one is halted as restored.

**Test.** `test_a_cluster_whose_keys_are_copied_into_a_younger_etcd_is_recovered`.

**Cost.** None.
