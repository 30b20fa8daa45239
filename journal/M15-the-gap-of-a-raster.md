# M15. The gap of a raster is that of its rounded scores (open)

**How it shows.** With `--tolerance 0`, a raster of logits reports a gap of 0 for labels that are a few millionths from the best. With 200 added to every logit, the labels are as good, but the score and the bound are too low by a constant. Reports say so, by `quantum` and `rounded_within`. Learned weights have the first fault only.

**The cause.** A raster is not surveyed, so its scores keep their own offset within 16 bits, and a nat has only 256 steps. A tile, its cache and an upload hold nothing but those 16 bits.

**What stands in the way.** The allowance of [M1](M1-M2-rounding-a-float-grid.md) counts a step for each cost that is paid. At 256 steps that is several times the default tolerance, so no raster would converge. A fix needs each pixel's best score apart from its costs, in the cache and in uploads. That has not been built.

**The test.** `test_fractions.py`, marked as expected to fail.
