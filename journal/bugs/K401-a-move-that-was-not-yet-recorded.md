# K401. A test took a result's move for recorded

**Found by** CI, in one of 6,274 tests.

**How it showed.** `test_an_earlier_result_outlasts_its_disks_and_its_input` deleted a result from the store, fetched it with the right labels, and did not find it in the store again.

**Cause.** The test was wrong. The leader logs a move when it decides it, and the test killed the cluster before that was committed. It then wiped the disks and deleted the object. The job rightly still counted as one on disks, so its result was made there and served, and moved a moment later.

**A wrong guess.** We first thought that a fetch is served from the new logs while the result is being put. With that put delayed by a second, the test still passed.

**Fix.** The test waits for the object. A second case keeps the move from being recorded, by failing the listing that would show the copy. With the old assertion, that case failed as CI did, with the same lines in the log.

**Cost.** None to the product.
