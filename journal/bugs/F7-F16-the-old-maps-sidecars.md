# F7, F16. A new map was shown with the old one's sidecars

**How it showed.** The `.ovr`, `.msk` or `.tfw` of a replaced map stayed, so QGIS showed the old pixels. A writer that was killed between two renames left the new `.tif` with the old class names.

**Cause.** Only a `.tif` had its sidecars removed, after it was in place, and errors were ignored.

**Fix.** Every writer removes them before the new file is in place, and an error counts. A `.tif`'s own sidecar comes after it, unless it is unchanged. A world file may be another raster's, so a map that it would misplace is refused instead.

**Test.** `tests/maps/test_old_sidecars.py`, `tests/python/test_saving.py`.

**Cost.** A few more requests in a store. A writer that is killed at that moment leaves a map without class names, if they were changing.
