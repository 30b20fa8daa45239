# US7. An xarray's `transform` was dropped in silence

**Found by** a tester who worked as a mapping team.

**How it showed.** An array with the attributes `crs` and `transform` and no coordinates, as stackstac can give it, made a map with a CRS and no place, even with `proj:shape`.

**Cause.** An older guard against slices removed the attribute before the newer rule saw it, which keeps a transform with a stated shape and refuses one without. A Dataset's `transform` was always removed.

**Fix.** Both now reach that rule. The attribute is still passed over if the array has no CRS, no coordinates and no stated shape: such a map claims no place, and N69 settled that it is not refused.

**Test.** `test_a_transform_without_coordinates_is_kept_or_refused` in `tests/python/test_outlines_of_jobs.py`.

**Cost.** Such an array with a CRS and without `proj:shape` is now refused, as the changelog of 0.6.0 already said.
