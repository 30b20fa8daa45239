# F86. The least float64 as nodata counted only if it was in every band

**How it showed.** A tester of the clients gave a raster of float64 with that nodata value in one band. The pixels got labels.

**The cause.** Values were compared as float32, in which that value is minus infinity. And minus infinity counts only in every band, since it is the logarithm of a probability of 0.

**The fix.** If a GeoTIFF, a Zarr or an array declares a value that is too low for a float32, such values become NaN as they are converted. A true minus infinity stays a score. A VRT gets these holes from its files. A value that only the VRT declares was left to [F102](F102-a-vrts-least-float64.md).

**The test.** The one that names this ID in `tests/python/test_like_its_file.py`.

**The cost.** One more pass over the values of such rasters.
