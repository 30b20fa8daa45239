# US1. A series drew vector files on its first date

**Found by** a tester who worked as a mapping team.

**How it showed.** The first date covered the western half of a county. With `--crs` and `--aoi county.gpkg`, the later dates had no labels in the east, and pins there were dropped, with no warning.

**Cause.** The Python package drew on the grid of the first input. The engine's grid holds all dates.

**Fix.** Both take the grid from `series::shared_grid`, the package through the job's [outline](../the-outline-of-a-job.md). A minimum area in hectares had the same mistake, and is mended by the same change.

**Test.** `test_pins_and_an_area_hold_by_name_and_place_on_every_date` in `tests/python/test_outlines_of_jobs.py`, through the command and Python.

**Cost.** With `--crs` and a vector file, the header of each date is read once more.
