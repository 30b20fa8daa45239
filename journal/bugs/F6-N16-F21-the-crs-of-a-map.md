# F6, N16, F21. A map got another CRS, or none

**How it showed.** 204 projected EPSG codes were written as geographic, compound codes lost their feet, and so did a code whose unit a key overruled. `predict` dropped a CRS that it could not spell out. A CRS that a VRT gave its file lost to the file's own, and a pattern whose first file had no CRS took files of two.

**Cause.** The kind of a code was guessed from its number. The file's keys were used unless they were known to differ. Python got `None` both for no CRS and for a rare one.

**Fix.** The kind is looked up, and a code that is not known to be projected or geographic goes into the `.aux.xml`. Keys that overrule a unit have no code. A VRT's file lends its keys only if they are known to be the same CRS. Python refuses a rare CRS as the program does.

**Test.** `tests/maps/test_places_and_holes.py`, `tests/python/test_images.py`. `tools/crs_sweep.py` sends every code through four kinds of input and three of output.
Against GDAL 3.10, all 6,517 codes were right from a bare code to a `.tif`, from a GeoTIFF to a `.vrt`, and from a VRT to a `.tif`. From a GeoTIFF without its code to a `.vrt`, 5,915 were right, 589 refused and 13 wrong.
Those 13 rest on three datums that EPSG has redefined since our table was made, and are now refused. The other eight ways were tried on every 60th code.

**Cost.** A `.tif` made from a bare code that is compound, or newer than our table, has its CRS only in its `.aux.xml`.
