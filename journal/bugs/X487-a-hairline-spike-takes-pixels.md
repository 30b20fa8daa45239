# X487. A polygon's hairline spike takes its neighbour's pixels

**Found by** a tester who attacked the fixes of inputs.

**How it shows.** Wrong answer, in silence. Promise 122. A parcel has a spike of a ten-thousandth of a pixel in width, as overlays and snapping leave. `rasterize` gives the parcel all of the over 100 pixels that the spike touches, though the field beside it covers 99.99% of each. The two do not overlap, and GDAL gives them to the field. The changelog announces tails, but a spike is no track.

**Cause.** The later fix of V3 caused it. `thin_tails` in `_slivers.py` has no least width, and `Canvas` paints a tail over any earlier polygon.

**Fix.** That change was undone. The test is `tests/python/test_spikes_of_polygons.py`.
