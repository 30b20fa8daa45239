# N34. An xarray whose scaled values look like stored ones was scaled twice

**How it showed.** After [N26](N26-scaled-twice-or-not-at-all.md), two kinds of xarray still gave another map than their files: integers that were scaled by hand by a whole number, and a file of floats that was scaled in place.

**The cause.** Only fractions in a file of integers were taken as a sign of scaling.

**The fix.** Integers under a whole scale are in doubt if all of them are what that scale would make. So are the floats of a file of floats. Eight of the values are then looked up in the file, by their coordinates.
The array is refused if they are not there, or if its file is unknown or was not opened by rioxarray. An xarray that has not been read yet is its file, and is not checked.

**The test.** `python/test_coded_arrays.py::test_nor_is_one_whose_values_look_like_stored_ones`.

**The cost.** Such an array is also refused if it is honest but cannot be looked up, as when it was loaded from NetCDF without decoding, or interpolated. The message says what to do.
