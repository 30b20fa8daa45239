# F5, F22. VRTs that were misread

**How it showed.** A VRT's masks and alpha were dropped, and the clear collar of an RGBA file hid its neighbour. Open options, a file listed twice, a nodata value for each band, gaps in a band that was left out, an inner VRT behind a link and narrower types gave other pixels than in GDAL.

**Cause.** The reader refused a list of things that it knew to be wrong, and believed that every mask repeated the files' own.

**Fix.** `read/vrt/dialect.rs` lists the elements that we know, and all others are refused. A mask or an alpha band must be made, piece by piece, of the piece's own file, and is then applied. Where the fourth of four bytes is 0, a lower file shows through, in a pattern or a list too. Types are checked against the files themselves. A source that comes twice is laid twice.

**Test.** `tests/maps/test_vrts.py`, `tests/python/test_images.py`.

**Cost.** Some rare VRTs are refused, with the command that converts them. Overlapping files of four classes in bytes, whose fourth GDAL calls alpha, are now laid as GDAL lays them. The packed plan of a mosaic has one more field, so its `input_version` has changed.
