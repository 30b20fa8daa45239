# Z3: A small `--aoi` replaces the map of a window, or a map without its log

**Kind:** loss, in plain use. **Promises:** 119, 251, 259. It was found by a tester of publishing.

**No fix caused it.** The fix of V4 missed it. The program from before the fixes does the same, and that of dbc47c72 has no `--aoi`.

**Steps.** Label a county with `--window` into `map.tif`. Or label everything, and then remove `.seamline`, as outputs.md allows. Then run with an `--aoi` of 25 pixels within that map, and no window.

**Expected:** exit 2, asking for `--overwrite`. **Got:** exit 0, and only the 25 pixels have labels. The window's map is kept only until the next run, as in V4. The map without a log is set aside. It repeats every time. A whole map with its log is protected.

**Cause.** `check_occupant` in `crates/job/src/output/draft.rs` compares areas only if the log records exactly the same frame. `Extent::is_part_of` sees only the new raster's extent, which is that of the whole input.

**Likeliest fix.** Where the frames differ or none is recorded, give `is_part_of` the bounds of the area's pixels. `Area::bounds` is too coarse for that. Without a log, the old map's provenance says whether it had an area.

**Test.** `test_a_small_area_replaces_no_map_that_contains_it`.

**Fixed.** An area is compared with the ground that the old map covers, whatever its grid, as long as the two grids overlap. That needs no bounds. If nothing is recorded, the pixels with data are counted in the old raster. A `.npy` without its log is still only set aside, like any file that is no raster.

**Cost.** A map without its log is read or sampled before a job with `--aoi`.
