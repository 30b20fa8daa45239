# CL1. Marginals came under the wrong names

**Found by** a tester of the Python package.

**How it showed.** With `bands=[4, 3, 2, 1]`, the result's `.sel({"class": "water"})` was town. With fewer bands, xarray raised an error after the whole job.

**Cause.** The result took the input's whole `class` coordinate.

**Fix.** It takes the entries of the bands that the engine's answer says were read. The report proposed the engine's names of classes instead. That would have lost a coordinate of numbers, such as 11, 41 and 82, which the engine does not keep.

**Test.** `test_marginals_are_under_the_classes_of_the_bands_that_are_read` in `tests/python/test_outlines_of_jobs.py`.

**Cost.** None.
