# N26. An xarray was scaled twice, or not at all

**How it showed.** `array * array.scale_factor` gave another map than its file. So did `array.to_dataset("band")`. A `Dataset` or a `Grid` from a file with a mask lost the mask without a word, and an `xarray.Variable` raised `AttributeError`.

**The cause.** Arithmetic keeps an xarray's attributes, so the fix of N9 applied the scale again. `to_dataset` moves them to the `Dataset`, where nothing looked. Stacking its variables dropped the name of their file.

**The fix.** An xarray of floats that states a scale is refused if it holds fractions, unless its file stores floats. It is also refused if scaling would make no fractions and nothing says what its file stores.
Variables without attributes take those of their `Dataset`, and the check for a mask covers both other cases.
[N34](N34-values-that-look-stored.md) deals with integers that were scaled by a whole number, and with a file of floats that was scaled in place.

**The test.** `python/test_coded_arrays.py`: never scaled twice, the kind "split into a dataset", and what an array has lost of its file.

**The cost.** An xarray that was interpolated before its scale was applied is refused too.
