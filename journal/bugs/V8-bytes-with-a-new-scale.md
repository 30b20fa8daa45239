# V8. An update missed a new scale of byte logits

**Found by** a tester of updates and vector files.

**How it showed.** After the scale and the offset were mended, no tile woke, and the bound lay far below a fresh run's score.

**The cause.** A tile's hash of its input covered the bytes, and not what they stand for.

**The fix.** The hash covers the table of logits. A proof's index says whether its hashes do.

**Test.** `test_an_update_sees_that_the_same_bytes_have_another_scale`.

**Cost.** The first update of an older map of byte scores solves every tile again.
