# C205: after etcd was restored, results in the store were taken for lost

**Found by** a tester who recorded clients under faults.

**How it showed.** A snapshot had some jobs that were ended and not yet archived. After a restore and a recovery they waited to be computed again, though the store had their results.

**Cause.** The leader archives such a job when it first reads its index, but did so only if etcd had all of the job's draft. A recovery has just changed that, so a quick store took the only chance away.

**Fix.** It is enough that the draft has the committed end.

**Test.** `tests/cluster/test_their_etcd_with_a_store.py`.

**Cost.** None.
