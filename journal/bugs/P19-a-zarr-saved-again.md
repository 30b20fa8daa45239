# A Zarr that xarray had saved again was "on another grid"

**Who found it.** A tester of publishing.

**How it showed.** The next run in a store was refused.

**The cause.** Whole JSON files were compared, and zarr adds a default to them.

**The fix.** Only the sizes and the transform are compared. If the coordinates' bytes differ, GDAL too gets an error while they change. A check that has fallen into another writer's install, and got the same refusal, now reads the log again.

**Tests.** `test_a_map_that_was_saved_again_needs_no_flag_and_comes_back_with_its_gaps`.

**The cost.** The old coordinates are read.
