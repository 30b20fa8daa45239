# H27. One output that hung took a node's painters for good

**How it showed.** A map's folder hung for the only node, while a client could write there. That `fetch` never ended, and nor would any later one of that user's, to whatever folder.

**The cause.** The thread that painted a piece also stored it, and kept its turn while that hung. Even a piece that was only to be sent back began with a look at OUT. All detached jobs share one user's turns.

**The fix.** A piece is painted without a look at the storage, and is stored on another thread (`node::errands`). The painter waits for that only while its client does.
While such a call is left behind, the node sends that job's blocks to the publisher, and does so for all jobs once there are four.

**The test.** `test_hangs.py::test_pieces_whose_disk_hangs_keep_no_other_output_waiting`.

**The cost.** Each block that a node stores passes to another thread. A call that was left behind keeps one block.
