# N62. An xarray with uneven coordinates got a misplaced map

**How it showed.** A tester of the clients labeled an xarray with the latitudes of a Mercator image. Its Zarr file rightly gave no transform. The array gave one, which put rows 24 km from their place.

**The cause.** The Python package checked that each step was within half a pixel of the mean step, so small errors could add up. It also ignored the coordinates if only one axis had them, and kept a transform that slicing had made stale.

**The fix.** It follows the engine's rule: a transform must put every centre within a quarter of a pixel of its place, after allowing for the rounding of float32 coordinates. One axis with coordinates is enough to mend a stale transform.

**The test.** The two that name this ID in `tests/python/test_like_its_file.py`.

**The cost.** The map of such an array has no transform. A result in memory still has the array's coordinates.
