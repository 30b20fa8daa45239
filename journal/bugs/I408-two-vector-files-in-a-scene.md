# I408. In a scene, an old GeoJSON hid a corrected GeoPackage

**Found by** a tester of inputs, stores and publishing.

**How it showed.** `learn` gave the weights of the old polygons, bit for bit.

**Cause.** The first of a list of endings counted.

**Fix.** A scene with two vector files of that name is refused. We did not go by their times, which a copy loses.

**Test.** `test_a_scene_with_two_vector_files_is_refused`.

**Cost.** An archive or a table called `annotations` beside the polygons must be renamed too.
