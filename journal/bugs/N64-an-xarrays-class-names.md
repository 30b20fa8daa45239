# N64. An xarray's class names did not reach its map

**How it showed.** A tester of the clients saw that the map of a Zarr file named its classes, and that of the same xarray did not.

**The cause.** The names of the bands were not passed to the engine.

**The fix.** They are passed with an array in memory, with a lazy one, and with an open rasterio dataset. The variables of a `Dataset` name its classes.

**The test.** The one that names this ID in `tests/python/test_like_its_file.py`.

**The cost.** None.
