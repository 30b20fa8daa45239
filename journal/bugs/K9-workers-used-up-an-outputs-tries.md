# K9: workers used up an output's tries

**Found by** a tester of stores and workers.

**How it showed.** Three core nodes might write an output, and nine workers might not. A detached job ended as failed.

**Cause.** The lease went round all nodes by address, and the output was given up after eight failures.

**Fix.** Where there are more nodes than that, the lease goes round the core nodes after the first failure, and then on to the workers.

**Test.** `every_core_node_is_tried_before_the_workers_have_used_up_the_failures` in `control/leader/leases.rs`.

**Cost.** After a failure, a core node does the publishing. A worker that may not write still costs a try.
