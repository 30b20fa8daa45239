# N51. A store whose `nodata` was no number could not be read through GDAL

**How it showed.** A Zarr array had the attribute `"nodata": null`, or a list with one value for each band. Its path could be labeled. Opened with rasterio it raised a `ValueError`, and opened with rioxarray it was refused.

**The cause.** The fix of [N45](N45-a-networks-output-through-gdal.md) took whatever text GDAL made of that attribute for one number.

**The fix.** It is read as the engine reads it. What is no number says nothing, and a list counts if it has only one value.

**The test.** `python/test_coded_arrays.py::test_a_stores_nodata_need_not_be_one_number`.

**The cost.** None.
