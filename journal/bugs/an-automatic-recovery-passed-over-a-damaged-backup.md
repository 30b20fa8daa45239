# An automatic recovery passed over a damaged backup

**Found by** a tester of stores, as a lead from reading.

**How it showed.** A chunk of the backup was missing, and the nodes recovered by themselves without it. Had their disks been old copies, confirmed jobs and revocations would have been gone, although the arbiter showed that there was more.

**Cause.** [The first fix](K11-a-recovery-passed-over-a-damaged-backup.md) trusted a log that the survey takes for complete. That holds only without old disks, and a store is meant to lift that limit.

**Fix.** Every recovery of a cluster that has had a store needs the backup, unless its operator gives `--skip-unreadable`. A node without a store takes no part in such a recovery.

**Test.** `test_an_automatic_recovery_waits_for_a_damaged_backup` in `tests/cluster/test_recovering_with_a_store.py`.

**Cost.** That recovery waits, even if the log was in fact complete.
