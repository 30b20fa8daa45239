# A stack with one directory was read as its first plane

**Found by.** A tester of inputs, as a lead.

**How it showed.** Five classes from `tifffile.imwrite(truncate=True)` were read as one logit, as GDAL reads them.

**Cause.** Only the image's description tells of the other planes.

**Fix.** A file is refused if its description, by tifffile or ImageJ, has more planes and it has room for them.

**Test.** The second test in `tests/python/test_two_meanings.py`.

**Cost.** None.
