# Z12: Float probabilities of 0 and 1 are read as bytes, if their xarray once held bytes

Wrong answer. Promises 122 and 326. **Caused by the fix 8bac5110** (I16), which adds the rule. It was found by a tester of inputs.

**Steps.** Open a file of hard probabilities, 0 and 255, with `open_rasterio(..., masked=True)`. Scale it with `scores /= 255`, `scores.copy(data=...)` or `scores.values = ...`, and label it as probabilities.

Expected: the map of `scores / 255`, which has the very same floats. Got, without a word: another map and digest. A road of one pixel is smoothed away, since 1.0 counts as 1/255. One band is refused as "bytes", and with `trust_input=True`, as the message advises, its class is nowhere in the map.

**Cause.** These steps keep `encoding`. `unmasked_type` in `python/seamline/_sources.py` takes the type from there, and `if_it_holds` only asks whether the values are whole, which 0.0 and 1.0 are.

**Likeliest fix.** Believe an xarray's stored type only if some value exceeds 1. Floats from 0 to 1 are probabilities as they stand.

**Test.** In `tests/python/test_near_misses.py`.

**Fixed.** As suggested. So masked bytes that never exceed 1 are read as floats.
