# K60. A node wrote into the folder that had taken the place of its own

**How it showed.** A tester of the operator's tools moved a running cluster's folder, and made a new cluster under the old name. The old nodes went on confirming uploads, and stored them on the new cluster's disks, with which they were later deleted.
When the folder was deleted instead, the old nodes wrote their mirrors there, and the new cluster halted at its next start.

**The cause.** A node locks an open file, but reaches all other files by their paths. Nothing checked that those still led to the folder that it had locked.

**The fix.** A node keeps its folder and its lock file open. Before and after each operation on its files, and before each change to those of etcd, it checks that the path still leads to them (`anchor.rs`). If it does not, the operation fails as on a sick disk, so nothing is confirmed.
If the folder is only away, the node waits for it as before. If another node's lock file is there, the node stops, since its etcd goes by paths too. A process with `--state` has the same check.

**The tests.** `test_nodes_whose_folder_was_moved_stop_once_another_cluster_takes_its_place` in `tests/cluster/test_local.py`, and `a_folder_that_has_taken_the_place_of_ours_is_neither_read_nor_changed` in `crates/node/src/disk.rs`.

**The cost.** Two `stat` calls for each operation on a file. A node whose volume comes back as another device stops, and must be started again.
A process that is frozen between its look and the operation, while its folder is replaced, still makes that one operation there. It does not count it as done.
