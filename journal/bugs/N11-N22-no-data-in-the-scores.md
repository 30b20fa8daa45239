# N11, N22. No data spoilt the scores

**How it showed.** One pixel without data took a perfect map's mean IoU to 0.75, and `--validate` scored labels that `label` would not give (N11). Without a legend, `evaluate` ignored the class 255 of a 16-bit raster whose nodata is 65,535 (N22).

**The cause.** "No data" was averaged in as a class, by `tools/score.py` too. A held-out scene was labeled without its holes. 255 always meant no class.

**The fix.** A pixel without data is a miss of its true class, and no class itself, in `evaluate`, `tools/score.py` and `--validate`. A held-out scene has the holes that `label` gives it. 255 is a class in a raster that declares 65,535 as its nodata.

**The test.** `test_evaluate.py`: no data in a map, and 255 is a class. `test_learning.py::test_validation_misses_the_pixels_that_have_no_data`.

**The cost.** The mean IoU of a map with holes is higher than before. No figure changes for a map that has data everywhere.
