# F20. Folders that were not synced

**How it showed.** With `EIO` from the `fsync` of OUT's folder the command ended with 0. `OUT.pieces`, the folders that `predict` makes, and the file of `rasterize` were never synced.

**Cause.** Every error of that call was dropped, and nothing synced the parent of a new folder.

**Fix.** Only "not supported" and "not allowed" are ignored. The parent of each new folder is synced, and `rasterize` publishes as the program does.

**Test.** `tests/maps/test_overtaken_writers.py`.

**Cost.** One `fsync` for each new folder.
