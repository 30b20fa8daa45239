# F102. The least float64 counted only in every band, if only a VRT declared it

**How it showed.** A tester of the fix for [F86](F86-the-least-double.md) declared that nodata value in a VRT and not in its files. Pixels that had it in one band got labels.

**The cause.** A VRT kept its value as a float32, in which it is minus infinity.

**The fix.** It keeps the fact that the value is too low for a float32, and its files convert their values as if they had declared it.

**The test.** The one that names this ID in `tests/python/test_like_its_file.py`.

**The cost.** A mosaic's description has one more kind of nodata value, which older nodes refuse as damaged. The value reaches only a VRT's own GeoTIFFs, so a VRT within it must declare it too.
