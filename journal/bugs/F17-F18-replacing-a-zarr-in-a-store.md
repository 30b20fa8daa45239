# F17, F18. Replacing a `.zarr` in a store could leave a mixture, or nothing

**How it showed.** Two killed writers left chunks of two maps under one array. One failed request during a change of grid left an empty bucket.

**Cause.** A killed writer left the array's own metadata naming the chunks that the next one overwrote. For a new grid the old metadata was deleted first, and the clean-up then found nothing to keep.

**Fix.** A writer first mends torn metadata. Coordinates have only one name, so a store cannot change them in one step, and a change of grid is refused before any work.

**Test.** `tests/maps/test_overtaken_writers.py`. `test_a_zarr_outlives_a_rewrite_that_fails_...` now makes its four rewrites on one grid, and demands that another is refused with nothing touched.

**Cost.** To put a map on another grid at the same URL, the user must remove the old one.
