# R25. A recovery lost what was in files that it could not read

**How it showed.** Etcd was lost, and the nodes' segments gave errors while the cluster was recovered. When the errors passed, the jobs and users in them did not come back.

**The cause.** A node took a leader's check as proof that the rest of its mirror was out of date, and deleted it. But that leader had only seen what could be read.

**The fix.** What returns is merged into the mirror, as at a start. If it adds anything, the node joins again as a [latecomer](A5-A6-A7-nobody-is-left-out.md). A check is not written to disk while a segment is set aside, so a restart changes nothing about that.

**Test.** `test_recoveries.py::test_what_could_not_be_read_during_a_recovery_is_merged_once_it_can`.

**The cost.** A node with a file that never becomes readable has to hear a leader after each restart, before it answers from its mirror.
