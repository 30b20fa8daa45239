# Where files of four byte classes overlapped, the earlier one won

**Found by.** A tester of inputs.

**How it showed.** A later file that gave the fourth class the probability 0 did not cover an earlier one.

**Cause.** GDAL calls the fourth of four bytes alpha. A mosaic let a file give way wherever that was 0, and never heard that the job had found the band to be a class.

**Fix.** The job's view of a raster records that finding, and passes it to the mosaic. A file then gives way only where all its bands are 0.

**Test.** `test_a_later_file_of_four_byte_classes_lies_on_top` in `tests/maps/test_bands_called_alpha.py`.

**Cost.** Such a VRT is no longer read as GDAL reads it. The first update of a map of such a mosaic reads all its input. Jobs of earlier releases keep their view.
