# US13. `{date}` without a series was taken as it stood

**Found by** a tester who worked as a mapping team.

**How it showed.** One catalogue of two years with `-o 'maps/{date}.tif'` gave exit code 0, and a mosaic of both years in a file called `{date}.tif`.

**Cause.** `--dates` and `--change` were refused without a series, but nothing looked at the names of the outputs.

**Fix.** `Destination::check_dates` refuses it there, so that holds for `fetch` too, and says that each date needs its own input. A first try among the checks of the options came too early, and hid three more exact refusals.

**Test.** `test_a_single_input_writes_no_file_that_is_named_for_a_series` in `tests/python/test_outlines_of_jobs.py`.

**Cost.** A single map cannot have that word in its name.
