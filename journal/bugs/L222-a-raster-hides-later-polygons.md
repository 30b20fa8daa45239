# A scene's raster of annotations hid its polygons

A tester of learning and the numbers left this as a lead, and its fixer repeated it. After an edit of `annotations.geojson`, `learn` went on reading the old `annotations.tif` beside it.

**Cause.** Polygons in a scene's folder were looked for only if it had no raster.

**Fix.** Polygons that were written over a minute after the raster are refused. To refuse every such pair would break the advice to rasterize them there.

**Not chosen.** A digest of the polygons in the raster would survive a copy, but no existing raster has one, nor any that GDAL makes. So a folder that was copied without its times still passes, and so do annotations in a Zarr.

**Test.** `test_polygons_that_were_edited_after_their_raster_are_not_passed_over`.

**Cost.** Four more files are looked for in each scene's folder.

**Still open.** No fix has been tried for a copy or a Zarr. `test_edited_polygons_are_not_passed_over_in_a_copy_without_times` is expected to fail.
