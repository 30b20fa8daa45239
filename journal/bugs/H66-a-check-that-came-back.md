# H66. A submission that came back to a node whose input hung stayed there for ever

**How it showed.** Two users each repeated two submissions whose input hung. The node then took no job of anybody's. And a client that had come back to such a node, because the others had no leader at that moment, never left it again.

**The cause.** [H5's fix](H5-input-or-output-that-hangs.md) waited without a limit for a check that had stalled before, in one of the node's four turns.

**The fix.** Such checks have four turns of their own. One that comes back is waited for a minute, and four times as long each further time. It is then answered with 503 again.

**The test.** `test_hangs.py::test_submissions_that_come_back_with_input_that_hangs_keep_nobody_out_and_are_sent_on_again`.

**The cost.** Input with one silent read of over a minute can need a third try. A node can check eight models at once, within the same allowance of memory.
