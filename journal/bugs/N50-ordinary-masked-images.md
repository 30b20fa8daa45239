# N50. Ordinary images were refused once they had been masked

**How it showed.** An RGB image with the nodata value 0 had one pixel whose blue was 0. Opened with `rioxarray.open_rasterio(..., masked=True)`, or with a plain `xarray.open_dataset`, it was refused. So were probabilities with a 0.

**The cause.** The fix of [N44](N44-a-mask-on-each-band.md) refused NaN in only some bands of such an xarray, although the guide promises that a pixel with NaN has no data. A lazy array was refused only when that pixel was reached.

**The fix.** That fix is undone.

**The test.** `python/test_coded_arrays.py::test_an_image_that_is_masked_band_by_band_has_no_data_where_any_band_is_masked`. With N49's, it replaces N44's two tests, which demanded the refusals.

**The cost.** As for [N49](N49-values-under-a-mask.md).
