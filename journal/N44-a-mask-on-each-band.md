# N44. A mask on each band made holes that the file does not have

**How it showed.** An image with the nodata value 0 was read with `masked=True`, by rasterio or by rioxarray. Every pixel with a 0 in any one band then had no data, in the model, the guide, a scene or a network's image.
On probabilities, a third of the map was lost. The same happened with the nodata value 255 of bytes, and with minus infinity.

**The cause.** In a file, such a value means no data only if it is in every band. Those libraries mask each band by itself, and we took a mask or NaN in any band for a hole.

**The fix.** A masked array still has its values, and its `fill_value` says why they are masked, so it now gives its file's answer. An xarray has lost them. It is refused if its `encoding` has such a fill value, and a pixel has NaN in only some bands.
To put the value back would be a guess, since `concat` keeps the first array's `encoding` beside another's own NaN. A masked array is refused too if minus infinity is masked in only some bands, since rasterio does not state that value.

**The test.** `python/test_coded_arrays.py`: masking each band by itself makes no new holes, nor does masking minus infinity.

**The cost.** Those refusals. The message says how to get either meaning. An array that no longer says where its NaN came from, as after arithmetic, is read as it stands.
