# M5. A raster's scale ignored the temperature

**How it showed.** At `--temperature 50` beliefs were off by 0.17, and at 100 a pin was believed with 0.54.

**The cause.** The step came from the smoothing alone, so the range of the scores could be a few nats, or a step many.

**The fix.** For marginals, a raster's and a folder's steps follow the temperature, and pins are held 16 temperatures beyond the edges' reach. A temperature of less than 32 steps is refused, as are pins that the range cannot hold.

**The tests.** `test_fractions.py`: any temperature; and the fuzzer.

**The cost.** Some very low temperatures that gave wrong beliefs are now refused.
