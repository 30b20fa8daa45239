# F60. A `.vrt` of an odd name could not be read

**How it showed.** With a space at the start of OUT's name, or a backslash in it, the command ended with 0, and GDAL found none of the pieces.

**Cause.** The index names its pieces by OUT's name. GDAL drops white space at the start of a text, and takes a backslash for the end of a folder's name.

**Fix.** Such a name is refused before any work.

**Test.** `test_a_vrt_of_an_odd_name_opens_or_is_refused` in `tests/maps/test_users_files.py`.

**Cost.** None.
