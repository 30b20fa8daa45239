# X241: A restored Zarr with a NaN attribute could not be read

**Who found it.** A tester of the fixes. The renaming of chunks on a disk had caused it.

**How it showed.** xarray had added a variable with `nodata: NaN`. After `versions --restore`, neither xarray nor GDAL could read the labels.

**The cause.** Python writes a bare `NaN`, which is not JSON. So `.zmetadata` was not parsed, and kept the old separator while the chunks got the new one.

**The fix.** Unused numbers stand in for `NaN` and `Infinity` while that file is edited. Quoting them, as the reader does, would turn the user's numbers into strings. A store shares the code, but was not tried. A `.zmetadata` that cannot be parsed for another reason is still left alone.

**Test.** `test_a_zarr_with_a_variable_of_the_users_is_restored_readable`.
