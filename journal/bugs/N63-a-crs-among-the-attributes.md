# N63. An xarray lost a CRS that was among its attributes

**How it showed.** A tester of the clients gave an xarray with `attrs["crs"]`. The map had a transform and no CRS, though that of its Zarr file had both.

**The cause.** The Python package looked only at the grid mapping, and there only at rioxarray's names.

**The fix.** It looks for the CRS and the transform under the engine's names, and in its order: the grid mapping, the array, and then the `Dataset`.

**The test.** The two that name this ID in `tests/python/test_like_its_file.py`.

**The cost.** An array without coordinates that is registered by its nodes is refused, as its file is. So was one whose CRS is given only by CF's parameters, until [N69](N69-attributes-that-were-believed.md).
