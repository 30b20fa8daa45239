# A Zarr of reordered bands got the wrong class names

**Found by.** A tester of inputs.

**How it showed.** `sel(band=[3, 1, 2])`, saved as Zarr, gave a map in which every pixel had a wrong name.

**Cause.** Python looked rioxarray's `long_name` up by the coordinate `band`. The reader of Zarr had a rule of its own, which took the list as it stood.

**Fix.** Python's rule is gone. `conventions/names.rs` serves both, and lets an attribute name the bands only if a coordinate bears it out.

**Test.** `tests/python/test_every_door.py` selects the bands of a shuffled file.

**Cost.** A Zarr whose `long_name` has no such coordinate gives a map without names, unless there is a legend.
