# N52. Through GDAL, a store's `nodata` can be missed if it is a list with a null

**This is open.**

**How it showed.** A Zarr array had the attribute `"nodata": [-9999, null, null]`. Given by its path, it had holes. Opened with rasterio or rioxarray it had none, and -9999 was read as a logit.

**The cause.** GDAL spells a list of numbers as `{1,2}`, but a mixed one as `[ -9999, null ]`. [N51's fix](N51-a-nodata-that-is-no-number.md) strips only the braces, so the first and the last value are taken for no number.

**What is left to try.** Strip the brackets too, in `hidden_nodata`.

**The test.** The last case of `python/test_coded_arrays.py::test_a_stores_nodata_need_not_be_one_number`, which is expected to fail.
