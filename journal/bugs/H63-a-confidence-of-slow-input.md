# H63. No confidence could be made of input that was merely slow

**How it showed.** The first read of a model took 17 s on every node. Its job finished, but `fetch --confidence` failed with "the input does not answer", however often it was run.
Since [H43's fix](H43-a-worker-that-keeps-its-work.md), 4 s would be enough after any hang, because each try that was given up renewed that shorter limit.

**The cause.** [H5's fix](H5-input-or-output-that-hangs.md) waits longer once a stalled call has returned. But a painter's stalled call was ended at once if it was opening the model, and otherwise 5 s after the piece had gone to another node. So none ever returned.

**The fix.** A node keeps such a call for 200 s, and the job's next painter inherits what was learned from it. A piece that stalls on a second node goes back to the first before it tries a third.

**The test.** `test_hangs.py::test_a_confidence_is_made_of_input_that_is_always_slower_than_a_node_first_waits_for`.

**The cost.** A painter's read that really hangs keeps its memory, and the node's child, for those 200 s. `fetch` still gives up after a minute without a piece. A job that publishes its own output waits.
