# TL5. Beside a truth of 16 bits, a map's holes counted as a class

**Found by** a tester of the clients.

**How it showed.** A map with a hole had a mean IoU of 0.747 as a `.tif`, and of 0.560 as a result in Python or as a `.npy`. The truth had the nodata value 65,535.

**Cause.** Beside such a truth, `evaluate` takes a map's 255 for a code unless the map declares it. Neither a result nor a `.npy` did.

**Fix.** A result with holes states its nodata value wherever it is given as a raster, as its file does.

A `.npy` and a bare array cannot state one. So beside such a truth, the 255 of any map of bytes is a class only if some truth has pixels of that code. Where that turns out so, the pairs are counted once more.

**Tests.** `test_the_holes_of_a_result_are_no_class_beside_a_truth_of_16_bits`, `test_the_holes_of_a_map_of_bytes_are_no_class_beside_any_truth` and `test_the_255_of_a_map_of_bytes_is_a_class_if_a_truth_has_that`.

**Cost.** One pass over the labels, and a second evaluation in that rare case.
