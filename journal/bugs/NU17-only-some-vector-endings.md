# NU17. Only some vector endings counted

**Found by** a tester of learning and the nightly run.

**How it showed.** A scene with `annotations.tif` beside `annotations.geojsonl` or `annotations.GeoJSON` was learned from the raster without a word. With `.geojson` it was refused.

**Cause.** There were four lists of endings, in two languages, and three of them were short.

**Fix.** There is one, in `raster::endings`, and it is matched in any case. The engine lists a scene's folder to find its vector file, and the Python package asks the engine. A web server cannot be listed, so there only names in lower case are found.

**Test.** `test_any_vector_file_beside_a_raster_of_annotations_is_refused` in `tests/python/test_outlines_of_jobs.py`.

**Cost.** A scene in a store takes one listing in place of eight requests. One on a web server takes nineteen requests, eight at a time.
