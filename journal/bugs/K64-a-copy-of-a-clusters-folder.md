# K64. Commands for a copy of a cluster's folder went to the original

**How it showed.** A tester of the operator's tools copied a local cluster's folder, and ran `cluster up` on the copy while the original was running. It said that the copy was up, although its nodes had found their addresses taken. `forget --cluster COPY` then deleted the original's result.

**The cause.** The copy has the same id, addresses and credentials, and any answer with that id passed for its own node's.

**The fix.** A node says which process it is. If the folder that was named is one of `cluster up`, and the process works in another folder and on another disk, its answer does not count (`ClusterFile::twin_of`). So `cluster up` fails, `cluster status` shows the nodes as down, and other commands are refused with the other folder's name.
A tester of this fix then had a node of the copy join the original, at an address that was free. So `up`, `start` and `add` now start nothing while any node of the other folder runs.
A folder that holds only `cluster.json` and the credentials still leads to the cluster.

**The test.** `test_a_copy_of_a_clusters_folder_is_not_taken_for_the_original` in `tests/cluster/test_local.py`.

**The cost.** None. The check needs to see the node's process, so it does not protect an account that may not, nor one in another container.
