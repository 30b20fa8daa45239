# M18. A raster was refused at a low temperature

**How it showed.** Since [M5](M5-a-rasters-temperature.md), `marginals --temperature 0.01` refused ordinary logits and probabilities, and even whole logits with a smoothing of 1.5, of which nothing is rounded.

**The cause.** Steps were only as fine as let every pixel's best score fit, since moving a pixel made the bound false. And every raster with a quantum counted as rounded.

**The fix.** [M15](M15-the-gap-of-a-raster.md) made moving harmless, so a temperature now gets its steps as far as the smoothing allows. A raster that its steps hold exactly takes any temperature. One below about 1/200 of the smoothing is still refused otherwise.

**The test.** `test_fractions.py`: marginals at a low temperature.

**The cost.** None is left, since M15's later fix rounds only differences within a pixel, and moves nothing.
