# A fourth class was dropped because it was called alpha

**Found by.** A tester of inputs.

**How it showed.** Four classes of floats from `tifffile` gave a map of three. `learn` lost an image's near infrared in the same way.

**Cause.** The tag was believed for all but four bytes. Only three probabilities were ever looked at, and only up to the first square with any value in the fourth band.

**Fix.** Every band that is taken for a mask is looked at, in scores, features and guides, and through a VRT too. A mask is opaque over data. A band that mostly lies between clear and opaque, or is certain just where all others are 0, is refused with the command that mends it.

**What we tried first.** The first version lost the fact for a pattern, since the step for a VRT overwrote it. The new test showed that.

**Test.** The first six tests in `tests/maps/test_bands_called_alpha.py`.

**Cost.** One more square is read of a raster with a true alpha. Such a file is refused and not read, since a file's number of bands is settled before any pixel is seen.
