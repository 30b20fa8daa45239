# X203: A window's map gave way to a small part of itself

**Who found it.** A tester of the fixes. [The fix of Z3](Z3-small-aoi-replaces-a-window.md) had missed it.

**How it showed.** In a `.npy` or a `.png`, a window replaced one that contained it. And in any format, an area that lay mostly outside the window replaced one that filled it.

**The cause.** A plain file's commit did not record where it lay, and an area was counted whole.

**The fix.** A plain file records its extent as a raster does. Windows of a grid without a georeference still replace each other there.

**Later.** An area is now counted within the window that is solved. A search for the same mistake found two more:

- `--bbox` did not count as a window, so it replaced a whole `.npy` or `.png`.
- `fetch --window` has no mask to count in. If its job has another area than the old map's, it now counts only the pixels that cannot lie outside the window.

The new count alone would have refused the same nightly command after an upgrade, since the old record is larger. So a record now says whether its count is that of the map, and a raster is measured if not.

**Tests.** `test_a_small_window_replaces_no_larger_one`, `test_an_area_counts_only_within_the_window`, and `test_areas_in_windows.py`.

**The cost.** A fetched window of another area mostly needs `--overwrite`, even if that area is larger. A `.npy` or a `.png` cannot be measured, so one with an old count needs the flag once.
