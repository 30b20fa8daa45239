# US8. A Shapefile without a `.cpg` was read as Latin-1

**Found by** a tester who worked as a mapping team.

**How it showed.** `areas --zones districts.shp` printed `CÃ´te` for `Côte`, which `ogrinfo` printed rightly.

**Cause.** Where a Shapefile states no encoding, pyogrio takes Latin-1.

**Fix.** There the texts and the fields' names are taken as UTF-8 if all of them are valid in it, and else stay Latin-1. A stated encoding always holds.

**Test.** `tests/python/test_encodings_of_layers.py`.

**Cost.** One more pass over the texts of such a file.
