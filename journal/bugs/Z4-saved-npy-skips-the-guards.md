# Z4: `result.save("map.npy")` replaces a whole map by a part, and deletes the last converged one

**Kind:** loss, in plain use. **Promises:** 119, 252, and "the last converged result is kept" in outputs.md. It was found by a tester of publishing.

**The fixes of V4 and Q41 missed it.** Nothing suggests that they caused it, but no earlier Python package was run.

**Steps.** In Python, write a whole, converged map with `output="map.npy"`. Then either:

1. `label(..., aoi=field).save("map.npy")`. It replaces the map without `overwrite=True`.
2. Save two results of `max_rounds=1` there. The converged version is deleted.

Both repeat every time. With `output=`, or with `save` to a `.tif`, the first is refused and the second sets the map aside. A whole `.npy` that `save` has written is not protected from a later `--aoi` either.

**Cause.** `Map.save` in `python/seamline/_results.py` writes an array through `_native.NewFile`, and does not pass `overwrite`. So it bypasses the job's draft, which checks and records the area and `is_provisional`.

**Likeliest fix.** Publish a saved array through the same draft as `save_raster` does.

**Tests.** `test_a_small_area_does_not_replace_a_whole_array` and `test_hurried_results_leave_the_last_converged_array`.

**Fixed.** Saved arrays and weights go through the job's own draft. The result of an update is saved as a map of its own, where that draft would have asked for its parent.
