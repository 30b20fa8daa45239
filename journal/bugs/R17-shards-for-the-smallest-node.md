# R17. A small node was a replica of shards sized for a large one

**How it showed.** Beside a node of 8 GiB, one of 128 MiB peaked at 167 MiB.

**The cause.** Shards were sized for the largest node, and replicas were chosen without regard to memory.

**The fix.** Shards are sized for the smallest node. One that joins later, and is too small to pass a job's shards through its memory, is made a replica only if no other node will do.

**The test.** `test_budget.py::test_a_small_node_beside_a_large_one_keeps_to_its_memory`.

**The cost.** One small node makes all new jobs' shards smaller.
