# One `cluster add` took 65 seconds

**Found by** a whole run of the tests, once. It is open, and has no test.

**How it showed.** `test_nodes_join_and_the_first_ones_leave_during_a_job[together]` failed with "the job was over before the fault". Its third node started 65 s after the second had joined, and meanwhile the job ended. The nodes were well, and went on saving rounds, so the time went in the command before it had started the node.

**The cause is not known.** The command waits at most 10 s for the node before. It then syncs `cluster.json`, and twice reads the command line of every process on the machine, to find nodes of a copied folder (`check_no_twin_runs`). Reading a command line waits for that process's lock on its memory, which a starved thread of low priority may hold. That is the first suspect, and the sync is the second. The test was not changed.
