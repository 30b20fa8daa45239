# N35. A mask was lost on the way to NumPy

**How it showed.** A variable of netCDF4 was labeled, and learned from, with its fill value as data. So were a list of masked Dask arrays and a list of lists of masked rows. A `Grid` or a `Graph` also lost the fill value and the scale of xarrays in a list.

**The cause.** `np.asarray` drops the mask of what an object's `__array__` returns, and only a list's own items were looked at.

**The fix.** Every argument goes through `unwrapped`, which keeps such a mask. A list is refused if any array in it, at any depth, has a mask, a fill value or a scale. A dataset of h5py, which raised `AttributeError`, is refused with a reason.

**The test.** `python/test_coded_arrays.py`: a mask is not lost on the way to NumPy, and four more cases of missing values in a grid or a graph.

**The cost.** A nested list is walked once more.
