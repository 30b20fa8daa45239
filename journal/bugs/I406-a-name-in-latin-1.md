# I406. A tile or a scene whose name is not UTF-8 was left out

**Found by** a tester of inputs, stores and publishing.

**How it showed.** A third of a mosaic had no data, with exit code 0.

**Cause.** The two listings of a folder dropped such names.

**Fix.** A listing of folders fails on one. A listing of all entries keeps it with a replacement character, so only a file that is wanted is refused. To fail there too would have refused a mosaic for any stray file beside it.

**Tests.** `test_a_tile_whose_name_is_not_utf8_is_refused` and `test_a_scene_whose_name_is_not_utf8_is_refused`.

**Cost.** Such files must be renamed.
