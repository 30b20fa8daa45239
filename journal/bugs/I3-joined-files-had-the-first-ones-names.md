# Joined files got the first one's names twice

**Found by.** A tester of inputs.

**How it showed.** `xarray.concat` of two files gave the classes water, forest, water, forest.

**Cause.** The bands 1, 2, 1, 2 were all looked up in the first file's `long_name`.

**Fix.** From the first number that comes again, bands have no name.

**Test.** `test_joined_files_do_not_get_the_first_ones_names_twice` in `tests/python/test_stale_metadata.py`.

**Cost.** None. Band 1 of one file joined to band 2 of another leaves no trace, and still gets the first file's names.
