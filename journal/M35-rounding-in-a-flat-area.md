# M35. Rounding adds up in a flat area of a grid (open)

**How it showed.** Attacking [M18](M18-a-raster-at-a-low-temperature.md) with 400 rows of pixels found one kind of wrong belief. If all pixels have the same scores, which differ by a fiftieth of the temperature, and the smoothing is 8 temperatures or more, beliefs are off by up to 0.3 and more. The bound is true.

**The cause.** The pixels move as one, and each is rounded the same way, so the errors of all of them add up. The rule that a temperature needs 32 steps allows for one pixel's error alone.

**What could be tried.** No fix has been built. Scores have 16 bits, and must reach four times the smoothing, so the steps cannot be much finer. [A graph](M34-rounding-at-any-unit.md) refuses such a temperature, but for a grid the same rule would refuse ordinary jobs. Dithering is the most promising way: add an offset below one step, the same for all of a pixel's labels and evenly spread over the positions, before rounding up. The bound then stays true, and the differences between labels lose their bias. Every reader of a grid would have to know each pixel's position.

**The test.** `test_random_fractions.py`: a flat row, which is expected to fail.
