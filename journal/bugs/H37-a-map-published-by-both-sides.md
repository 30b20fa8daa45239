# H37. Both sides of a recovery published one job, and its user's next job failed

**How it showed.** In [the check of the promises](../the-promise-checks.md), three machines of seven were cut off and recovered. A confirmed job of the quorum's then failed with "is not as the cluster has published it",
and its user's further jobs for that OUT were refused until the sides met. No map was wrong.

**The cause.** The minority had last seen an earlier job while its map was being put in place. It took that map for its own earlier attempt, and published it again. The new file has another stamp, which only the minority has recorded.
So this is a consequence of [A19](A19-two-sides-of-a-recovery.md).

**The fix.** The [announcement of a file](S26-a-commit-without-its-record.md) names its job. A publisher that finds all of the job's own files in place does not write them again. It syncs their folder, clears up, and records them.
If the sides part before the job has announced its files, the first to publish owns them, and the other side leaves them alone and refuses to replace them until the two meet. That is A19.

**The tests.** Those that name this ID in `tests/cluster/test_owners.py`.

**The cost.** Nine more bytes in each record of an owner, on the wire and on disk.
