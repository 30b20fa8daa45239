# I407. A world file in other capitals was ignored

**Found by** a tester of inputs, stores and publishing.

**How it showed.** `SCENE.TIF` beside `Scene.tfw` gave a map without a place. GDAL finds it.

**Cause.** Only the ending was tried in both cases.

**Fix.** On a disk, the folder of a raster without a transform is listed, up to GDAL's own limit of 1,000 entries. Stores are not listed, and a `.msk` still needs its raster's exact stem, which GDAL always gives it.

**Test.** `test_a_world_file_counts_in_any_capitals`.

**Cost.** One bounded listing for each such raster.
