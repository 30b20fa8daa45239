# AP3. Two neighbours whose classes were swapped count as 1 changed pixel and 0 withdrawn

**Found by** a tester who attacked the fixes of the Python package.

**Kind.** A broken promise, and mild: the squares are trained on, and I saw no wrong map. Not a regression: the promise is new with 10b28b53. The journal of NU1 admits the gap under "What is left", but the manual and the note in `changes/` do not.

**Promise.** learning.md: it "warns and starts afresh if 64 annotated pixels have been removed or corrected".

**Steps.** Two plots of 16 x 16 in one cell of 32 x 32 have each other's class. Learn. Swap them back, and `learn --weights`.

**Expected.** A warning and a fresh start, as when only one plot is corrected.

**Came.** A warm start of 2 rounds. After two such pairs, 1,024 corrected pixels, the weights record `changed_pixels: 1, withdrawn_pixels: 0`. So they do not count towards the eighth either.

**Cause.** `Census::changes_since` (`crates/learn/src/census.rs`) sees only each class's count in a cell. Any gain of a class in that cell hides as large a withdrawal.

**Fix.** The ledger has a second mesh, with cells of 4 x 4 in 65,536 counters. What either mesh has lost was certainly withdrawn, so the greater of the two counts.

| Not taken | Why |
|---|---|
| A digest beside each counter | It cannot say how many pixels differ, so one pixel would count as a thousand |
| Only the fine mesh | A night that adds a million pixels raises most of its counters, and would hide most withdrawals |

**What is left.** Pixels of one class that move within a cell of 4 x 4 are not counted as withdrawn. Nor is a swap within 32 pixels, as far as the same night's additions fall on its fine counters. Their squares are trained on in either case.

**Cost.** Up to 65,536 more entries in a weights file. A polygon that is nudged by some pixels now counts as withdrawn where it has left.

**Tests.** `test_two_neighbours_whose_classes_were_swapped_count_as_corrected`, and `a_correction_hides_neither_behind_a_removal_nor_behind_an_addition`.
