# M26. The bound on log Z of probabilities was false at a very low temperature

**How it showed.** Attacking [M15](M15-the-gap-of-a-raster.md) at temperatures of 0.001 and below found bounds that were up to 0.006 under log Z.

**The cause.** Logarithms are taken in float32. Rounding every score up had hidden their error, but since M15 a pixel's best score is added up as it is, and the temperature magnifies that.

**The fix.** For marginals, each pixel's offset also has the most by which its logarithms can be too low.

**The test.** `test_fractions.py`: probabilities at a very low temperature.

**The cost.** The bound is looser by a few millionths of a nat for each pixel, divided by the temperature.
