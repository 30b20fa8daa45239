# Under a window, `unfamiliar` was the share of the whole image

A tester of clients and numbers got 0.526 for four windows whose trust maps were 0 on 1.0, 1.0, 0.68 and 0.01 of their pixels.

**Cause.** `Weighted::inspect` sampled the whole image. For weights that correct a network it sampled the guide, whose pixels with data need not be the map's.

**Fix.** The sample covers the window, the box or the bounds of the area of interest, and counts the pixels where the features have data. The refusal of foreign ground judges the same part. Units are checked there and in the whole image, and for that a narrow window is widened, since a few pixels show nothing.

At first the tones were judged by the window too. A window of 32 pixels in an inverted scene then passed, so they are still judged by the whole image.

**Tests.** `test_the_unfamiliar_share_is_that_of_the_part_that_is_solved`.

**Cost.** Up to 64 small windows of the scores are read before the job. A window on foreign ground is now refused even if the rest of its image is familiar.
