# N52. Through GDAL, a store's `nodata` can be missed if it is a list with a null

**How it showed.** A Zarr array had the attribute `"nodata": [-9999, null, null]`. Given by its path, it had holes. Opened with rasterio or rioxarray it had none, and -9999 was read as a logit.

**The cause.** GDAL spells a list of numbers as `{1,2}`, but a mixed one as `[ -9999, null ]`. [N51's fix](N51-a-nodata-that-is-no-number.md) stripped only the braces, so the first and the last value were taken for no number.

**The fix.** `hidden_nodata` strips the brackets too. That costs nothing.

**The test.** The last case of `python/test_coded_arrays.py::test_a_stores_nodata_need_not_be_one_number`.
