# N45. A network's output lost its holes when GDAL opened it

**How it showed.** The Zarr array that `predict` had written was opened with rasterio or rioxarray, and labeled. Its pixels without data got classes, which they do not by its path.

**The cause.** The array states its nodata value in the attribute `nodata`. GDAL takes that for a mere tag, and rioxarray drops it.

**The fix.** For a Zarr array that rasterio has opened, we read that tag.

**The test.** `python/test_coded_arrays.py::test_a_networks_output_keeps_its_holes_when_gdal_opens_it`.

**The cost.** Such a store is opened once more. `dask.array.from_zarr` and NumPy keep no attributes and no file's name, so their arrays are read as they stand.
