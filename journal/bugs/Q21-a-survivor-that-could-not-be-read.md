# A recovery went on past a survivor that it could not read

**Found by** a tester of the known issues.

**How it showed.** The only disk that knew of a revocation gave errors during `cluster recover`. The command listed it among those that it had used, and the revoked user submitted a job.

**Cause.** The importer gave a file 5 s, and then went on without it.

**Fix.** Such a survivor holds up the recovery, which goes on by itself once the disk works. The command names the node, and exits with 1. `--skip-unreadable` is the operator's word to go on. A node that answers, but could not save the last identity, needs that word too. With a store nothing waits, since that has all that was confirmed.

**What it left.** A revocation that no survivor has cannot be told from none. [A later fix](a-recovery-brought-back-a-revoked-user.md) suspends the tokens until the operator confirms them.

**Test.** `test_a_recovery_lets_nobody_in_whose_revocation_is_in_a_file_that_gives_errors`.

**Cost.** One failing disk keeps a recovered cluster paused until it is mended, or the operator gives the flag.
