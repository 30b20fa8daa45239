# KN23. A slow link passed for a hang

**Who found it.** A developer saw it once [behind a link of 7.5 MB/s](../what-a-nodes-threads-wait-for.md), and could not say which wait showed no sign of life.

**How it showed.** A node said "the input does not answer: a read of it hangs" while bytes were coming, and gave up its work.

**The cause.** Two tiles share the first guess at their seam. One thread makes it, and so reads, while the other waits in a `OnceLock` of `grid_labeling::guesses`. That crate knows nothing of pulses, so the second thread was silent for as long as the read took. We found this by reading, and the test below then failed on the old program. We cannot prove that the first sighting had the same cause.

**The fix.** The same could happen behind any plain lock or queue, such as the listing of a strip. So we did not teach one more lock to pass pulses on. A call now also counts as alive while a store sends any bytes to its job.

**What it cost.** If one object hangs while others come, the node reports that only 15 s after the last of those. Until then it has other tiles to solve, and the hung request is repeated every 10 s.

**The test.** `test_tiles_that_wait_for_one_slow_read_do_not_pass_for_hung` in `tests/cluster/test_slow_inputs.py`.

**What is left.** Files on a slow mount are not counted in that way.
