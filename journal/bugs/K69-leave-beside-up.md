# K69. `cluster leave` deleted the disk of a node that `cluster up` had just started

**How it showed.** A tester of the fixes K60 to K65 ran `cluster up` in the moment after a node had left. `leave` then deleted the new process's disk and struck it from the cluster's file, so `cluster down` left it running. No data was lost.

**The cause.** `leave` went by the mark `handed-over`, which the new process had not yet removed.

**The fix.** Once it holds the folder's lock, `leave` looks again whether the node runs, and fails if it does.

**The test.** `test_leave_keeps_the_disk_of_a_node_that_has_been_started_again` in `tests/cluster/test_leaving.py`.

**The cost.** None.
