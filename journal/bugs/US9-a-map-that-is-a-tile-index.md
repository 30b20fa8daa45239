# US9. The products refused a tile index in a GeoPackage

**Found by** a tester who worked as a user.

**How it showed.** `areas tiles.gpkg` said "not a TIFF file", though `label` takes such an index.

**Cause.** `Map` gave the name straight to the engine, which reads indexes only in GeoJSON.

**Fix.** It goes through `readable`, like every other raster.

**Test.** `test_a_map_may_be_a_tile_index_in_a_geopackage`.

**Cost.** None.
