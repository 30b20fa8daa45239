# N36. Only an array's first value for no data counted

**How it showed.** An xarray with a `_FillValue` of NaN and a `missing_value` of -9999 had no holes, though its Zarr store has. Nor had one of 16-bit floats with a `_FillValue` of -9999, or a `Dataset` that states the fill value for variables that have a `long_name`.

**The cause.** The engine takes every declared value for no data, and Python took the first. It was not rounded to the array's type. And any attribute of a variable hid those of its `Dataset`.

**The fix.** All the declared values are collected, as the engine does, and rounded to the array's type. If more than one is left besides NaN, the array is refused. A variable that states no coding takes its `Dataset`'s fill value, and is refused if a scale would be in doubt. `_Unsigned="false"` on unsigned numbers is refused, as its reverse was.

**The test.** `python/test_coded_arrays.py::test_every_value_for_no_data_counts`.

**The cost.** An array that states two such values is refused, even if only one occurs. Its file is read by its path.
