# Of a Zarr group's rasters, the one with most dimensions was read

**Found by.** A tester of inputs.

**How it showed.** A store with a variable for each class and a photograph gave a map of the photograph.

**Cause.** Rank was the guess by which coordinates were told from the raster.

**Fix.** Coordinates and bounds are known by CF's attributes and their usual names. A group with several other rasters is refused.

**Test.** `test_a_groups_raster_is_not_chosen_by_its_number_of_dimensions` in `tests/python/test_stale_metadata.py`.

**Cost.** A group with scores and a mask must name its variable. A job that has already pinned its group still finds its raster by rank, and checks its version.
