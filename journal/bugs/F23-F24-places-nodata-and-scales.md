# F23, F24. Places, nodata and scales that were misread

**How it showed.** Packed, uneven, rotated or float32 coordinates put a Zarr's map in the wrong place, and CF's other ways to give a CRS lost it. Ten ways to state nodata, a scale or a place in a GeoTIFF, a VRT or a Zarr were misread.

**Cause.** Each was a dialect that the reader passed over in silence. Only three values of a coordinate were looked at.

**Fix.** All values of a coordinate are read, with their scale, and a rotated transform is anchored at `xc` and `yc`. Signed bytes, zeros in a stack, the least double, `.MSK` and odd pixel scales are read as GDAL reads them. These are refused: a CRS in CF's parameters only, registration by nodes, several nodata values, a scale for each band, `NODATA_VALUES`, an `.aux.xml` that gives only some bands a nodata value, and MapInfo's `.tab`.

**Test.** `tests/maps/test_places_and_holes.py`, `tests/maps/test_vrts.py`.

**Cost.** One more request for each GeoTIFF in a store, and coordinates are read whole.
