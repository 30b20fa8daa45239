# H24. A node opened each job's input itself

**How it showed.** By reading, and then with input that hung for a node's own process but not for its child. The job never ran, and `--dry-run` never returned. Input that turned to poison after the child had opened it would have killed the node.

**The cause.** A node names neighbours, adds up sums and decides rounds in its own process, so it [made the program too](J2-poison-in-every-tile.md), once its child had survived that. An estimate also measured the files there.

**The fix.** None of those steps needs the model's data. The child sends a *likeness* of the model (`job::likeness`): its shape, its penalties, a graph's neighbours and the like. The node makes its program from that, and takes the program's needs from the child.
The child also measures the files. A lint makes whoever adds a method to a model add it to the likeness. Only a built-in graph is still opened by the node, since it has no files.

**The test.** `test_hangs.py::test_a_nodes_own_process_never_touches_a_jobs_input`, for arrays, a raster, a graph and scenes. Each must give the file of one process.

**The cost.** None: a job is now opened once on each node, and not twice.
