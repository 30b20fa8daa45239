# H37. Both sides of a recovery publish one job, and its user's next job fails (open)

**How it showed.** In [the check of the promises](the-promise-checks.md), three machines of seven were cut off and recovered. A confirmed job of the quorum's then failed with "is not as the cluster has published it",
and its user's further jobs for that OUT were refused until the sides met. No map was wrong.

**The cause.** The minority had last seen an earlier job while its map was being put in place. It took that map for its own earlier attempt, and published it again. The new file has another stamp, which only the minority has recorded.
So this is a consequence of [A19](A19-two-sides-of-a-recovery.md).

**The test.** `test_a_recovery_beside_a_quorum_leaves_a_published_map_to_its_user` in `tests/cluster/test_owners.py`, which is expected to fail.
