# Damage to the backup lasted until a recovery met it

**Found by** a tester of stores, as a lead.

**How it showed.** A chunk was deleted beside a running leader, which could have made it again. After the loss of the disks, the recovery waited for it.

**Cause.** Nobody read the chunks.

**Fix.** The leader reads those that the arbiter names in turns. If one is damaged or missing, it writes the users again, which raises the watermark, and begins a new backup with that.

**Test.** `test_a_leader_replaces_a_backup_that_has_lost_a_chunk` in `tests/cluster/test_poor_stores.py`.

**Cost.** At most one read in 2 s, and 32 KiB a second.
