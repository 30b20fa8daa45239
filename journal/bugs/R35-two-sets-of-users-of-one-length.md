# R35. Users in a file that came back were dropped if there were as many again

**How it showed.** A cluster was recovered while [the files with its users could not be read](R25-files-that-a-recovery-could-not-read.md), and the operator then added a user. When the files came back, the earlier user did not. A revocation would have been lost alike.

**The cause.** A node kept the users under a key that had only their number of changes. Both sets had one, so the earlier looked like a duplicate, and its file was deleted.

**The fix.** The key also has the set's digest.

**Test.** `test_recoveries.py::test_what_could_not_be_read_during_a_recovery_is_merged_once_it_can[as many users again]`.

**The cost.** The disk format changes.
