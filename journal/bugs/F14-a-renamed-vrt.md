# F14. A renamed VRT lost its pieces

**How it showed.** After `mv map.vrt yesterday.vrt`, the next job deleted yesterday's pixels.

**Cause.** A folder of pieces counted as published only while the index at OUT named it.

**Fix.** A folder that has its first piece and no marker is a map, and stays. Only the writer that replaces its index removes it. That writer first notes which folder it is, in case it is killed. Maps of 0.2.0 are covered too, since no mark is needed.

**Test.** `tests/maps/test_users_files.py`.

**Cost.** If you delete or rename an index, its pieces stay until you remove them. So do those of an unfinished attempt whose remover is killed just after it has removed the marker, and a first piece that arrives late.
