# X484. Stale names of bands still pass after ordinary steps

**Found by** a tester who attacked the fixes of inputs.

**How it shows.** Wrong answer, in silence. Promise 122. The README leaves Z13 open only after arithmetic or saving. These steps are neither:

- `(1 - p).rio.write_crs(...)`, where the one band of `p` is called water. The map calls all the land water.
- Bands that were numbered from 0 and cut to 1, 2, after `[:, ::2, ::2]` or `rename(x="lon", y="lat")`. The map calls the trees water, and the town trees.

**Cause.** The fix of Z13 is incomplete, and did not cause this. `without_stale_names` takes any encoding to show that there was no arithmetic, but `write_crs` puts `grid_mapping` there. It should ask for `source`. `beside_its_file` gives up on other names of dimensions, and on a window of over 64 pixels of the file.

**Fix.** A single band names a class only if its encoding has a `source` or a `dtype`. Bands that have exactly the values of others in their file get those bands' numbers back, as [Z13](Z13-complement-takes-the-bands-name.md) tells, whatever their stride and the names of their last two dimensions. The test is `tests/python/test_stale_band_names.py`.
