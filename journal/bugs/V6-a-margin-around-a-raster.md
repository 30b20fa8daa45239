# V6. `--aoi-margin` was ignored if the area was a raster

**Found by** a tester of updates and vector files.

**How it showed.** The map had no margin, and the command said nothing.

**The cause.** The package took the flag off the command line, and used it only for vector files.

**The fix.** A margin or a layer is refused unless the area is a vector file, in the command and in Python.

**Test.** `test_a_margin_around_a_raster_is_refused`.

**Cost.** A command that had such a flag without effect must drop it.
