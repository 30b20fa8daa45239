# N49. Values under a mask were read as data

**How it showed.** Probabilities with the nodata value 0 were read by rasterio with `masked=True`, and `np.ma.log` of them was labeled as logits. Of 3,072 pixels, 332 got a wrong class, and none was a hole.

**The cause.** The fix of [N44](N44-a-mask-on-each-band.md) lifted a mask in single bands if the fill value lay under it. But arithmetic leaves masked values as they are, so a probability of 0 became a logit of 0, the highest of all. It also lifted the user's own `np.ma.masked_equal(array, 0)`.

**The fix.** That fix is undone. A mask in any band means no data.

**The test.** `python/test_coded_arrays.py::test_what_lies_under_a_mask_in_one_band_is_never_read`.

**The cost.** Such an array has more holes than its file again, as the guide says.
