# N8, N9, N12, N20. An array did not give its file's answer

**How it showed.** A `Scene` from rioxarray learned its fill value as a class (an accuracy of 0.38 against 0.999), and masks and a `Dataset`'s fill values were lost too (N8). Logits with a `scale_factor` came out 8 times too large (N9). Annotations and pins on other coordinates were paired by position (N12). An xarray that was sliced to one row, or rotated and sliced, kept its old transform (N20).

**The cause.** Each argument had its own way to the engine, and most kept only the numbers.

**The fix.** `coding_of` reads any array's nodata, scale and offset by the engine's own rules, and every argument goes through it. A scene's array that has any of those, or a georeference, is saved as Zarr. A `Grid` or a `Graph` applies a scale, and refuses missing values.
The transform is fitted to the coordinates, with or without a CRS, and the coordinates of all the xarrays in a call are compared. What an array has lost of its file is refused: a mask, or scales that differ by band.

**The test.** `python/test_coded_arrays.py` tries nine kinds of array as the model, the guide, the pins, a scene's three arrays and a network's image.

**The cost.** An array with a scale is copied to a temporary file. An xarray from rioxarray has its file opened once more, to look for a mask.
