# CL8. `sheets` of a pattern of files ended in a traceback

**Found by** a tester of the clients.

**How it showed.** `seamline sheets 'tiles/*.tif' ...` failed after it had counted the whole map.

**Cause.** To find the palette, any name that ended in `.tif` was given to GDAL.

**Fix.** A pattern has the colours of its first file.

**Test.** `test_sheets_take_a_map_that_is_a_pattern_with_its_colours`.

**Cost.** The pattern is listed once more.
