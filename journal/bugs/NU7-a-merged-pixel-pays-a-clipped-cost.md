# NU7. A merged pixel paid a clipped cost

**Found by** a tester of numbers.

**How it showed.** With int32 logits that differ by a million, merging one pixel lowered `written_score` by 65,535. In one run the true gap was 16 times `written_gap`.

**The cause.** Whole logits are kept in 16 bits, and what lies below their range is raised to its floor. That changes no choice of the solver's. But merging forces such classes, and priced them by the raised words.

**The fix.** Under `--min-area`, planes of words carry what clipping has taken off, in an annex that only merging reads. Only blocks with a word at the floor are read again for it. It travels with an upload, so a cluster has the same prices.

To read wide logits as floats under `--min-area` would have been less code. But the solver's labels and its digest would then depend on that flag.

**The test.** `tests/maps/test_forced_labels.py::test_a_merged_pixel_costs_its_whole_logit_however_far_that_lies_below_the_best`, which demands the exact score.

**What it cost.** For whole logits under `--min-area`, a tile is planned with three times the memory for its planes, and blocks that reach the floor are read twice.
