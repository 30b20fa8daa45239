# Z16: A `zarr.Array` of a coarser level takes the transform of the pyramid's root

Wrong answer. Promises 122 and 291. **Caused by the fix 8bac5110** (I10), which adds the reading of groups. It was found by a tester of inputs.

**Steps.** A store's root has `spatial:transform` for pixels of 10 m. `0/scores` has that size, and `1/scores` half of it. Call `label(zarr.open(store)["1/scores"], "map.tif")`.

Got: a map with pixels of 10 m, which covers a quarter of its ground. By its path the same array gets no transform, since "a group further up may hold the same place at several resolutions".

**Cause.** `with_its_group` in `python/seamline/_metadata.py` merges the attributes of all groups above into one. `transform::of` then takes them for those of the nearest.

**Likeliest fix.** Hand the groups over one by one, or drop the transforms of all but the nearest. `with_its_group` should also check a coordinate's shape: beside rasters that are called `x` and `y`, a sound array is now refused with "it has the rasters".

**Test.** In `tests/python/test_near_misses.py`.

**Fixed.** Only the nearest group gives a transform. The rasters that are called `x` and `y` are still refused.
