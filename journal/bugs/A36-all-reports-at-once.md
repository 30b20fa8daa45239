# A36. A recovery read all jobs' reports into memory at once

**How it showed.** Etcd keeps the report of every round of every ended job, up to 256 MiB, and no node's memory is reserved for those. Each voter read them all when it salvaged its old member, and held several copies until they were on its disk.
A node that is killed for exceeding its memory would do the same at every start, so the recovery would never end.

**The fix.** The records are read first, and then the reports a few jobs at a time. The next part waits while the disk is behind.

**Test.** `test_a_recovery_keeps_to_the_memory_however_many_reports_etcd_has`.

**The cost.** None.
