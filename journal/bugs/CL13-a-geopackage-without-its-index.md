# CL13. A failed write of a GeoPackage gave a traceback, or was published

**Found by** a tester of the clients.

**How it showed.** Under a limit on the size of files, `polygons` ended in pyogrio's exceptions. With a limit just below the file's size it exited with 0, and the file had no spatial index.

**Cause.** `new_layer` caught nothing. GDAL writes the index as it closes the file, and pyogrio raises nothing if that fails.

**Fix.** Those exceptions become `Failed`. Before it is published, the draft must have every shape in its table, in its index and in its count, with its extent and its triggers.

**Test.** `test_a_geopackage_is_whole_or_absent_wherever_its_disk_ends` tries a limit every 8 KiB, and compares what is published with a whole file.

**Cost.** SQLite counts the rows of two tables.
