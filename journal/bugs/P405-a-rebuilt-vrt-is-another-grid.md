# P405: A rebuilt VRT was another grid for a Zarr in a store

**Who found it.** A tester of files and outputs.

**How it showed.** `gdalbuildvrt` averages the sizes of its files' pixels, so one more file changed the last bit. The `.zarr` was then "on another grid", and in MinIO it could not be replaced at all.

**The cause.** Publishing compared the text of the transform, while inputs and updates allow a hundredth of a pixel.

**The fix.** It allows the same, for the transform and for the coordinates. Without the second, the map would have been closed to readers during each such replacement.

**Test.** `test_a_grid_that_differs_only_by_rounding_is_no_other_grid`.
