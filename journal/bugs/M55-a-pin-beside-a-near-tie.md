# M55. A pin beside a near tie scored a quantum too much

**How it showed.** The reported score was above the labeling's own by up to two quanta for each pinned pixel, which is about 4e-7 nats. The bound was true.

**The cause.** All scores of a pixel with a near tie are raised by 1, which [marks](M15-the-gap-of-a-raster.md) it. A class that is one step behind then has the score of an unmarked pixel's best, and [a pin](M23-a-pin-without-a-chance.md) took it for the best.

**The fix.** A pinned class of a marked pixel always has its cost read as it was given.

**The test.** `test_fractions.py`: a pin beside a near tie.

**The cost.** None.
