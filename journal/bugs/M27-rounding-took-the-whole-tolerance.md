# M27. Rounding took the whole tolerance of an ordinary raster

**How it showed.** Since [M15](M15-the-gap-of-a-raster.md), a real network's logits with `--guide` and every default ended as `stalled`, with a gap of 0.15%. They had converged before.
So did the same logits without a guide at a smoothing of 30, logits a tenth as large at a smoothing of 4, and a cloud of faint noise at any smoothing, with gaps of up to 5%.

**The cause.** Costs were rounded to even steps, and the steps had to span four times the strongest edge in 16 bits. A gap is relative to the costs that the labeling pays, and each of those may have lost a step.
Under a guide the smoothing is strong and the edges that are cut are weak, so those costs are small beside the range.

**The fix.** For a labeling, a cost is now a small float with 13 significant bits (`model::curve`). It loses less than 1 part in 4,096, whatever the smoothing is, down to about a thousandth of the smoothing.
The codes are in the order of their costs, so the cache, uploads, pins and holes hold them as they held steps. The solver decodes a cost where it uses one, and chooses a block's palette from whole steps as before.
Marginals, folders and exports keep even steps.

**The tests.** `test_fractions.py`: scores that are weak beside the edges. The fuzzer `test_random_maps.py`, whose limits follow the `quantum` and so are tighter now, except under a learned table. `tools/audit.py` allows a part in 4,096 of a tile's energy, and no longer a step for each pixel.

**The cost.** Each block is screened twice, and the confidence of a raster's labels has no shortcut for pixels that are certain. Labels and scores differ a little, and the `quantum` of a labeling is 512 times as fine.
A description and an upload's remainders have a new field.
