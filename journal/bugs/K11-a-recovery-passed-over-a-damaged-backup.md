# K11: a recovery passed over a damaged backup

**Found by** a tester of stores and workers.

**How it showed.** One node was down while a user was revoked and jobs ran. A bit of the backup was flipped, the other nodes were lost, and `cluster recover` succeeded. The revoked token worked again, and jobs were gone.

**Cause.** The leader only logged a chunk that was garbled or missing. A missing arbiter was taken for a cluster that had nothing to restore.

**Fix.** The identity of a recovery that an operator orders on a node with a store says that it needs the backup. Its leader then serves nobody, names the object, and reads it again until it is sound. A backup says whether it is from an unfinished recovery, so a second recovery cannot take the first one's empty backup for the cluster's. `--skip-unreadable` goes on without it. A recovery that the nodes begin by themselves has a log with every commit, and needs no backup. In the first attempt the reason reached no client, since a survivor asked the leader nothing before its records were imported.

**Test.** `test_a_recovery_passes_over_a_damaged_backup_only_when_told_to` in `tests/cluster/test_faults_of_the_store.py`.

**Cost.** Two new stored fields. Such a recovery waits for its operator, and so does one that gives a cluster its first store. Later fixes have [automatic recoveries wait too](an-automatic-recovery-passed-over-a-damaged-backup.md), and [the leader read its chunks](damage-to-the-backup-lasted.md).
