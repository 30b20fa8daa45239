# X221: a result that has moved to the store is lost by a restore of your own etcd

**Kind.** A loss: a confirmed result can never be fetched again, though its objects are in the store. Promises 12, 22 and 114. **079f8f81 caused it.** The same steps pass on 34e2d569, where nothing moves.

**Found by** a tester of the fixes.

**How it showed.** A cluster has `--etcd`. Its last job ends, the nodes are stopped before that is archived (about 8 s), and etcd is backed up, as in steps 1 and 2 of upgrading.md. The nodes start with `--store`, and the result moves there. The input is later removed. Then etcd is restored from that backup, with the nodes stopped, and `cluster recover` exits with 0. No disk and no object was lost.

The leader logs "every copy of 36 shards is gone; recomputing them". The labels get 503, "wait to be recomputed", and `fetch` exits with 1. Unlike C205, a restart of all nodes does not mend it. By reading, a job of an earlier engine is lost even if its input stands, and a busy cluster has such jobs in every snapshot.

**Repeated.** 2 of 2. It passes if the backup is taken after the archiving.

**Cause.** The restored ledger has the same end as the store's backup and the mirrors, so `Import::take` (`crates/protocol/src/control/leader/import.rs`) only calls `repeat_requests`. That takes neither `summary` nor `moved_to`. The job is thus unarchived and on disks again, but the holders have dropped their copies. It cannot be archived, and `migration::destination` looks into the store only for archived jobs.

**Fix.** A job with the same end takes the offer's summary, and its record that the results are in this store.

**Test.** `test_a_moved_result_outlasts_a_backup_of_etcd_from_before_its_archiving`.
