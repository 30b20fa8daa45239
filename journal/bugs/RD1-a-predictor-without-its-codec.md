# RD1. A predictor was undone where libtiff ignores it

**Found by** a tester of formats and stores.

**How it showed.** Wrong answer. Pillow saves an LZW GeoTIFF without compression and keeps its Predictor tag. GDAL reads the values as they are. Seamline added them up along each row, and 72% of the labels differed, with exit code 0.

**Cause.** Both our decoder and the library's heeded the tag under any compression. In libtiff a predictor is part of some codecs only: LZW, Deflate, LZMA and Zstandard.

**Fix.** The tag is set to "none" in the directory's bytes before the library parses them (`drop_idle_predictor`), where long tables are already hidden. A check in our own decoder would have missed LERC and packed bits, which the library decodes, and the masks.

**Test.** `test_a_predictor_counts_only_under_the_compressions_that_have_one` forges the tag under eight compressions and both byte orders, and asks GDAL which of them heed it.

**Cost.** None.
