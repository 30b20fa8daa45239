# AP3. Two neighbours whose classes were swapped count as 1 changed pixel and 0 withdrawn

**Found by** a tester who attacked the fixes of the Python package. It is open. Its test, which is expected to fail, is in `tests/test_open_learning.py`.

**Kind.** A broken promise, and mild: the squares are trained on, and I saw no wrong map. Not a regression: the promise is new with 10b28b53. The journal of NU1 admits the gap under "What is left", but the manual and the note in `changes/` do not.

**Promise.** learning.md: it "warns and starts afresh if 64 annotated pixels have been removed or corrected".

**Steps.** Two plots of 16 x 16 in one cell of 32 x 32 have each other's class. Learn. Swap them back, and `learn --weights`.

**Expected.** A warning and a fresh start, as when only one plot is corrected.

**Came.** A warm start of 2 rounds. After two such pairs, 1,024 corrected pixels, the weights record `changed_pixels: 1, withdrawn_pixels: 0`. So they do not count towards the eighth either.

**Cause.** `Census::changes_since` (`crates/learn/src/census.rs`) sees only each class's count in a cell. Any gain of a class in that cell hides as large a withdrawal.

**Proposed fix.** Keep a digest beside each counter. If that differs while the count has not grown, count the counter's pixels as withdrawn. A withdrawal behind a larger gain needs finer cells, or a line in the known issues.
