# NU12. Costs overflowed without smoothing

**Found by** a tester of numbers.

**How it showed.** With `--smoothing 0` and a class's `smoothing` factor, `--min-area` left a patch of 576 pixels that led by 5 nats each. In small tiles it was merged. A series with that legend was refused for its default change cost.

**The cause.** Without edges a nat has 2^40 steps, and the rules for borders added 14 bits. A fragment's price then saturated 64 bits at 1,024 nats, and the greatest value also meant "ruled out".

**The fix.** `cost_of_run` gives 128 bits, or `None` for a label that is ruled out, which it decides pixel by pixel. So no sum decides that, and the tiles do not matter. Rules for borders add no bits where borders cost nothing, which mends the series.

A coarser unit alone would only have moved the limit: a smoothing of 1e-7, or whole logits, reach it as well.

**The tests.** In `tests/maps/test_forced_labels.py`: `test_a_dear_patch_is_merged_in_any_tiles_however_weak_the_smoothing_is` and `test_a_series_takes_a_legend_with_factors_without_smoothing`.

**What it cost.** A price takes 32 bytes in memory while its tile is merged, in the place of 16. Its stored form is as long as it was.
