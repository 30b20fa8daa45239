# N44. A mask on each band made holes that the file does not have

**How it showed.** An image with the nodata value 0 was read with `masked=True`, by rasterio or by rioxarray. Every pixel with a 0 in any one band then had no data, in the model, the guide, a scene or a network's image.
On probabilities, a third of the map was lost. The same happened with the nodata value 255 of bytes, and with minus infinity.

**The cause.** In a file, such a value means no data only if it is in every band. Those libraries mask each band by itself, and we took a mask or NaN in any band for a hole.

**A fix was tried, and undone.** It read what lay under such a mask, and refused such an xarray. That gave [wrong classes](N49-values-under-a-mask.md) and [refused ordinary images](N50-ordinary-masked-images.md), which is worse than holes.

**The verdict.** This is no bug. The Python guide has always said that a pixel with NaN or a mask has no data, and these arrays have them. Nor can an array tell a file's mask from its user's own, or show that the values under it are still the file's.
The guide now says how `masked=True` makes more holes, and how to avoid that. Its sentence that an array gives its file's answer, which came with N8, now excepts these holes.

**The test.** `python/test_coded_arrays.py::test_an_image_that_is_masked_band_by_band_has_no_data_where_any_band_is_masked` also checks that the arrays without a mask give their file's answer.
