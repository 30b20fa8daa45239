# KN4. Resampling dropped pins that were finer than the grid

**Found by** a tester of resampling.

**How it showed.** With `--like` or `--crs`, 92 of 100 fine pins vanished without a word.

**Cause.** Pins were resampled like any codes, from the pixel under each centre of the map. A turned grid of the same resolution misses single pixels too.

**Fix.** Pins have a method of their own (`raster::read::warp::pinning`). A pixel whose nearest source is no pin takes the nearest pin whose centre lies in it. Each pixel looks by itself, from the lattice's integers, so the tiles and windows do not matter.

| Not taken | Why |
|---|---|
| To carry each pin forward to its pixel | A lattice has no inverse, and to search for one costs far more for each pixel of a large pinned lake |
| To count the lost pins and refuse | What the user means is not in doubt |

**Cost.** A finely drawn area now pins every pixel in which it has a centre, so its edge can lie up to half a pixel further out. Two pins of different classes in one pixel cannot both hold.

**Tests.** `test_no_pin_is_lost_between_the_centres_of_the_map` and `test_pins_as_large_as_the_pixels_do_not_spread_when_they_lie_halfway_between`.
