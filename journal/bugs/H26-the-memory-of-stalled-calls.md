# H26. Stalled calls held memory outside the budget

**How it showed.** Eight jobs each took 24 MiB a tile, and then hung in a read. A node of 256 MiB went past that.

**The cause.** [A call that has stalled](H5-input-or-output-that-hangs.md) gives its thread to other jobs, and the node took its workspace for free too.

**The fix.** The workspaces of stalled calls count against the node's memory, so it runs fewer tiles at once. It always runs one, though. So a child with stalled calls is also ended once the node holds seven eighths of its memory, and its other calls are repeated.

**The test.** `test_hangs.py::test_stalled_calls_keep_within_a_nodes_memory`.

**The cost.** While input hangs, a node that is short of memory uses fewer threads, and may repeat some tiles.
