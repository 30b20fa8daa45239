# A scene's raster of annotations hid its polygons

A tester of learning and the numbers left this as a lead, and its fixer repeated it. After an edit of `annotations.geojson`, `learn` went on reading the old `annotations.tif` beside it.

**Cause.** Polygons in a scene's folder were looked for only if it had no raster.

**The first fix** refused polygons that were written over a minute after the raster. A folder that was copied without its times still passed, and so did annotations in a Zarr.

**Fix.** A scene with both is refused, and no time is read. We had kept such pairs working because of the advice to rasterize polygons in place, but the Python package's command reads polygons directly, so nobody needs both. The nightly script does the same for its held-out scenes. `--trust-input` still takes the raster.

**Not chosen.** A digest of the polygons in the raster would survive a copy, but no existing raster has one, nor any that GDAL makes.

**Test.** `test_a_scene_with_both_polygons_and_a_raster_is_refused_whatever_their_times`.

**Cost.** Eight more files are looked for in each scene's folder.
