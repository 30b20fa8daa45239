# M15. The bound of a raster (fixed), and its gap (open)

**How it showed.** With 200 added to every logit, the labels were as good, but the score and the bound were too low by a constant. And with `--tolerance 0`, a raster of logits reports a gap of 0 for labels that are a few millionths from the best. Learned weights have the second fault only.

**The cause.** A raster is not surveyed, so its scores keep their own offset within 16 bits, and a nat has only 256 steps. A pixel that did not fit was moved, and nothing counted by how much.

**The fix, of the bound.** The reader marks the squares in which it has moved a pixel. In its first round a tile reads those again, adds up what was taken off (`Grid::offset`), and keeps the sum in its note. The reports add it back. An upload carries the sum of the whole raster.

**What stands in the way of the gap.** The allowance of [M1](M1-M2-rounding-a-float-grid.md) counts a step for each cost that is paid. At 256 steps that is several times the default tolerance, so no raster would converge. A fix needs finer steps, and with them wider words for every raster. That has not been built. Reports say by `quantum` and `rounded_within` that the gap is that of the rounded model.

**The tests.** `test_fractions.py`: logits of any size, and the gap, which is expected to fail. `cluster/test_uploaded_fractions.py`. The fuzzer no longer excuses rasters beyond the range.

**The cost.** A tile with a moved pixel is read twice in its first round, and such parts of an upload too. Other rasters are read as before. Notes, partial sums and an upload's description have a new field. An infinite logit still makes its class certain, and counts as the top of the range. A finite one so high that the offsets could add up to 2^62 steps fails the job as bad input.
