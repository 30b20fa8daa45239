# N59. Forked workers labeled each other's pixels

**How it showed.** A tester of the clients had four workers of `multiprocessing.Pool` each label a file of its own, in compressed strips. The parent had a raster open: in another thread, or in the traceback of a failed `predict`. The jobs converged, and 13% to 68% of their labels were another worker's.

**The cause.** Blocks that are too long for the cache are decoded into nameless scratch files, of which a process has one set while any raster is open. The workers inherited their parent's, chose the same offsets in it, and read back each other's blocks.

**The fix.** Each process has a scratch space of its own, and only the process that made a scratch file ever appends to it. A worker also drops the reads ahead that its parent had queued.

**The test.** `test_forked_workers_do_not_read_each_others_pixels` in `tests/python/test_calls.py`.

**The cost.** None.
