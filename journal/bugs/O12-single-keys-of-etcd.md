# O12: single keys of etcd were deleted or put back, unnoticed

**Found by** the fixer of [O11](O11-a-leader-in-the-middle-of-a-restore.md).

**How it showed.** The key of the users was deleted from the user's own etcd. The next leader served without them. An old value that was put back would have let a revoked user in.

**Cause.** The watermark lies in the leader's key, and says nothing of the others.

**Fix.** That key also has the sum of the hashes of all records, which each transaction updates. A new leader adds up what it has loaded, and halts etcd if the sums differ. A recovery then takes the rest from the mirrors. An etcd without a sum, from an earlier release or a new recovery, gets one with its first leader's first transaction.

The nodes' own etcd may merely have one damaged member, which they replace by themselves. There the leader reads again for 40 s before it halts.

**An option that lost.** One sum for each job would take less memory than a hash for each key. But an import may write a round's key a second time, and the old hash would then be unknown.

**What it leaves.** A leader that is in office does not look, since it answers from memory. The copies of reports under `reports/` are not counted: no leader loads them, and the results have them too.

**Tests.** The last two in `tests/cluster/test_restoring_their_etcd.py`.

**Cost.** A new field in etcd, a hash for each value written or loaded, and about 100 bytes of the leader's memory for each key.
