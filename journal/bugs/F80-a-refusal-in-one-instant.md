# F80. A busy node still refused a job for good, if it became free in one instant

**How it showed.** A reviewer of the fix for [F67](F67-a-busy-node-refused-a-nightly-job.md) saw it by reading, and a test that releases the memory in that instant reproduced it.

**Cause.** Whether others held the memory was asked only after the check had ended. If they had released it by then, the check seemed to have filled it alone, and got 422.

**Fix.** Each piece of work has an account of what it has reserved, on all its threads. A reservation that fails notes at once whether others hold more than an eighth.

**Test.** The one that names this ID in `crates/raster/tests/busy_node.rs`.

**Cost.** None.
