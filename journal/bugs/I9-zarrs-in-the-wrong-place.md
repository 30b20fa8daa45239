# Two kinds of Zarr gave a map in the wrong place

**Found by.** A tester of inputs.

**How it showed.** With the dimensions (band, xc, yc), x and y changed places. With coordinates in km, the map lay near the origin.

**Cause.** Dimensions without known names went by their order, and nothing read a coordinate's unit.

**Fix.** Names that differ only as x does from y say which is which. Otherwise, coordinates that fit the stated transform better the other way round are refused. So are kilometres and radians under a CRS that does not count in them.

**Test.** `test_a_store_with_its_columns_first_is_not_put_elsewhere` and the test after it in `tests/python/test_stale_metadata.py`.

**Cost.** None.
