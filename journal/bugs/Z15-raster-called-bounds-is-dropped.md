# Z15: A Zarr group with two rasters is read as one, if the other's name ends in `_bounds`

Wrong answer. Promises 122 and 279. **Caused by the fix 8bac5110** (I17): the programs of 781373ca and dbc47c72 refuse it. It was found by a tester of inputs.

**Steps.** Save a `Dataset` with the probabilities `field_extent` and `field_bounds`, both (y, x), with `to_zarr`. Label the group. Expected: "it has the rasters ...", as with `field_edges`. Got: exit code 0, and a map of `field_extent` alone.

**Cause.** `arrays` in `crates/raster/src/read/zarr/find.rs` takes any name that ends in `_bnds` or `_bounds` for a coordinate.

**Likeliest fix.** Drop such an array only if the rest of its name is a dimension or a coordinate of the group.

**Test.** In `tests/python/test_near_misses.py`.

**Fixed.** Such an array is dropped only if its last dimension is 2 or 4, as that of bounds is.
