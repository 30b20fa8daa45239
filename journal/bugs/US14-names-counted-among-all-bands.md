# US14. Names of classes were counted among all bands

**Found by** a tester who worked as a mapping team.

**How it showed.** A product had the named bands confidence, water, forest and crop. With `--bands 2-4` and no legend, polygons of `water` pinned forest, with exit code 0. `learn --bands 3,2,1` trained on swapped classes.

**Cause.** The Python package numbered the names of a reader of its own, which knew no `--bands`. The raster that it drew recorded no names, so the engine could not notice.

**Fix.** The package asks the engine for the job's [outline](../the-outline-of-a-job.md), which has the classes after `--bands`. Every drawn raster records the names of its codes, and the engine checks those as it does any raster's.

**Tests.** In `tests/python/test_outlines_of_jobs.py`: `test_pins_and_an_area_hold_by_name_and_place_on_every_date`, `test_annotations_by_name_follow_the_bands_that_are_read` and `test_what_is_drawn_records_its_classes`.

**Cost.** A legend that only renames a class now has its polygons drawn again once. Weights that were learned from such polygons with `--bands` and no legend have swapped classes, and must be learned again.
