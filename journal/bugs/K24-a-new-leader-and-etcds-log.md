# K24. Each new leader made more room in etcd's memory

**How it showed.** Three nodes of 256 MiB were sent 66 descriptions of 950 KB, most of them forgotten at once, and the leader was killed after every eleventh. Each etcd grew from 33 to over 120 MiB, and showed no sign of a limit.

**The cause.** The fix of [K18](K18-etcds-own-log.md) counts the bytes in etcd's log on the node that writes them. A new leader, or one that had restarted, counted from zero.

**The fix.** The leader puts its count in every transaction (`Leadership::log_bytes`). Whoever claims to lead starts from there, as if all those bytes had just been written.

**The test.** `test_budget.py::test_a_new_leader_counts_what_the_last_one_has_left_in_etcds_memory`.

**The cost.** A new field in the key that names the leader. After a change of leader the log may be emptied sooner than it had to be.
