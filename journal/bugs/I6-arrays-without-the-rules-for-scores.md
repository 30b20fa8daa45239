# A scene's .npy lacked the rules for a network's scores

**Found by.** A tester of inputs, and one of learning.

**How it showed.** Probabilities of 0 got a class in `features.npy` and in a NumPy `Scene`, which gave other weights than their GeoTIFF. Mistakes were taken, and one band of bytes was refused. This is L3 too.

**Cause.** Only rasters went through `ScoreKind::take`. Arrays had one check of their own.

**Fix.** An array of scores becomes a raster (`read/npy.rs`), and that second check is gone.

**Test.** `tests/python/test_every_door.py`, and `test_the_scores_in_a_scene_of_plain_arrays_are_looked_at` in `tests/python/test_stale_metadata.py`.

**Cost.** Weights record such a file by its version, as they do any raster.
