# I405. A map that rasterio had opened lost its class names

**Found by** a tester of inputs, stores and publishing.

**How it showed.** As `previous=` under a legend with other codes, it was accepted, and 34% of the new map was right. Its path was refused.

**Cause.** A GeoTIFF has the names as the items `CLASS_0` and so on. Those of a rasterio dataset were not handed over, and the engine did not look for them among an array's attributes.

**Fix.** Both now do.

**Test.** `test_an_earlier_map_with_other_codes_is_refused`.

**Cost.** An xarray whose codes were changed by arithmetic may keep these attributes, and is then refused until they are dropped.
