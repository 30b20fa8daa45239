# One band was refused beside its own coordinates, or in memory

**Found by.** A tester of inputs.

**How it showed.** A group with one (y, x) raster and bounds was said to have several rasters. A (y, x) xarray was read only if it was lazy.

**Cause.** Coordinates were told by their rank, and only the door for arrays in memory wanted three axes.

**Fix.** Coordinates are known by CF's attributes, and an xarray may have two axes at either door.

**Test.** `test_one_band_is_read_beside_its_coordinates` in `tests/python/test_stale_metadata.py`.

**Cost.** None.
