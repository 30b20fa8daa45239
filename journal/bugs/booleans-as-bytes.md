# Booleans were read as rounded bytes

**Found by** a tester of inputs, as a lead.

**How it showed.** The lead said that a one-hot array is read as 1/255. That held only for a single band under `trust_input`, which gave a map without the class. With several bands, false counted as a quarter of true, so smoothing overruled pixels. After xarray's `where` the same array was certain. A file of the bytes 0 and 1 also changed its meaning when rioxarray masked it.

**Cause.** Every reader made bytes of booleans, and forgot that it had. And floats from 0 to 1 were always taken to have been scaled since they were bytes.

**Fix.** The type reaches the engine from NumPy, `.npy`, Zarr and xarray's mark on `int8`. As probabilities, booleans are 0 and 1, like floats. A masked xarray keeps its file's type if its middle has that file's values.

**Not chosen.** To keep the quarter would let smoothing clean a hard map. But nothing was rounded, and the manual's way to that is `--scores logits`.

**Tests.** `tests/python/test_types_of_scores.py`, and `test_a_file_of_zeros_and_ones_means_the_same_once_it_is_masked`.

**Cost.** Smoothing no longer changes a map of boolean probabilities.
