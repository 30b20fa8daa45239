# U2. A second `ray.start` stopped a sound cluster

**Found by** a tester of clients.

**How it showed.** One new machine's port was taken. `start` raised `Failed`, and ended every node.

**The cause.** Any node that could not start made the call stop the cluster, whoever had started it.

**The fix.** A node that cannot start is a warning while enough others can. A call that fails stops the nodes only if it has started them, and now does so at its timeout too. `cluster.json` is replaced whole.

**Test.** `test_a_second_start_harms_no_sound_node_and_a_node_comes_back_without_its_folder`.

**Cost.** None.
