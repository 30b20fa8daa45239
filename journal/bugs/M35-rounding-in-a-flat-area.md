# M35. Rounding adds up in a flat area of a grid

**How it showed.** Attacking [M18](M18-a-raster-at-a-low-temperature.md) with 400 rows of pixels found one kind of wrong belief. If all pixels have the same scores, which differ by a fiftieth of the temperature, and the smoothing is 8 temperatures or more, beliefs are off by up to 0.3 and more. The bound is true.

**The cause.** The pixels move as one, and each is rounded the same way, so the errors of all of them add up. The rule that a temperature needs 32 steps allows for one pixel's error alone.

**The fix.** Where rounding could move a belief by more than 0.01, marginals read each pixel's costs as floats, and use the rounded scores only for pins and holes (`grid-marginals/src/fine.rs`).
That is judged from the strongest edge, the temperature and the step, so it is the same on every node. It holds for folders, rasters and learned weights, and an upload carries those floats.
Dithering was the other option. It would have mended flat areas only, and loosened the bound by a step in each pixel. With floats the bound is tighter than before.

**The test.** `test_random_fractions.py`: flat rows of three kinds, and one with pins and a hole. `cluster/test_uploaded_fractions.py` demands the same bits of an upload.

**The cost.** A grid with fractions whose edges cost more than about two temperatures, or a chain with more than four, reads its input twice in each visit, and needs 16 more bytes for each score of a tile. Its upload is up to three times as large. Its beliefs differ a little from before.
