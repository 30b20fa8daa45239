# K65. An interrupted `cluster up` left a node that no command knew of

**How it showed.** A tester of the operator's tools pressed Ctrl-C while `cluster up` was starting its nodes. `cluster down` then exited with 0 and left one running, and the next `up` failed.

**The cause.** The command started a node in a session of its own, and only then wrote down its process id.

**The fix.** The new process writes its own id, before it becomes a node. It holds the lock of the cluster's folder until then, so the next command finds it.

**The test.** `test_down_finds_every_node_of_an_interrupted_up` in `tests/cluster/test_local.py`.

**The cost.** None.
