# A file for each class was read as a mosaic

**Found by.** A tester of inputs.

**How it showed.** `label 'prob_*.tif'`, over one file for each class, gave a map in which the water was called forest.

**Cause.** A pattern took its bands' names from the first file, and its pixels from the last.

**Fix.** A mosaic has only the names that all its named files agree on, whichever comes first. Single bands with different names on the very same ground are refused, with a pointer to `gdalbuildvrt -separate`, unless the names differ only in a date.

**Test.** `test_a_file_for_each_class_is_no_mosaic` and the three tests after it in `tests/maps/test_files_of_a_mosaic.py`.

**Cost.** A pattern whose files name their bands differently gives a map without names, unless there is a legend. Files for each class whose bands have no names still cannot be told from later versions of one band.
