# NumPy's integers in a legend raised a bare TypeError

**Found by.** A tester of inputs.

**How it showed.** A legend with values from `np.unique` crashed any call.

**Cause.** `json.dumps` does not know them.

**Fix.** One function writes legends and weights, takes NumPy's values, and refuses anything else as bad input.

**Test.** Every legend has such values in `tests/python/test_stale_metadata.py`.

**Cost.** None.
