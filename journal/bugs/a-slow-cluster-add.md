# One `cluster add` took 65 seconds

**Found by** a whole run of the tests, once.

**How it showed.** `test_nodes_join_and_the_first_ones_leave_during_a_job[together]` failed with "the job was over before the fault". Its third node started 65 s after the second had joined, and meanwhile the job ended. The nodes were well, and went on saving rounds, so the time went in the command before it had started the node.

**The cause.** To find nodes of a copied folder, `cluster add`, `start` and `up` read the command line of every process on the machine. That read waits for the process's lock on its memory, which a starved thread of low priority may hold. During another whole run, a probe made the same reads, and waited up to 32 s on the simulator, which runs at a niceness of 19. The second suspect was the sync of `cluster.json`, but the probe's syncs never stalled. The failure itself was not repeated.

**The fix.** Only a process whose output goes to a file with the name of a node's log is asked for its command line. Reading that link takes no such lock, and touches no file system. Looking into each process's working directory was the other option, but a stranger's hung mount would then hang the command.

**The test** is `test_starting_a_node_does_not_wait_for_the_memory_of_other_programs` in `tests/cluster/test_local.py`.
