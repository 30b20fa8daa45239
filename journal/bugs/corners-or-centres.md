# Centres that began at the transform's corner were taken for corners

**Found by.** A tester of inputs, as a lead.

**How it showed.** After `interp`, a map lay half a pixel from where rioxarray had its array.

**Cause.** Such coordinates were always read as stackstac's, which are corners.

**Fix.** Beside rioxarray's transform alone they have two meanings, and are refused.

**Test.** The third test in `tests/python/test_two_meanings.py`.

**Cost.** An array with true corners and only that transform must be given its centres.
