# BR2. A night with `--bands` refuses a mosaic that needs resampling

**Found by** a tester who attacked the fixes of reading.

**Kind.** A refusal of good input, and a regression of cf975f68: 0.6.0 does not have it. Nothing is lost, but no night is published.

**How it shows.** The mosaic's files lie on several grids, so the night has `--like`, and it also has `--bands`. It learns from annotations on the mosaic, and `--held-out` is a folder of scenes. It exits with 1 and says "give like= RASTER, or crs= and resolution=, to have it resampled as it is read", although `--like` was given. With files on one grid, or with 0.6.0, it publishes.

**Cause.** `scenes_in` (`python/seamline/_held_out.py`) counts the mosaic's bands with `band_count`, which opens it with `--asset` alone, and without `--like`, `--crs` or `--resolution`.

**Fix.** `band_count` opens the mosaic on the night's grid. It costs nothing that can be measured.

**Test.** `test_a_night_chooses_the_bands_of_a_mosaic_on_several_grids`.
