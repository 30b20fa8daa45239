# TL5. Beside a truth of 16 bits, a map's holes counted as a class

**Found by** a tester of the clients.

**How it showed.** A map with a hole had a mean IoU of 0.747 as a `.tif`, and of 0.560 as a result in Python or as a `.npy`. The truth had the nodata value 65,535.

**Cause.** Beside such a truth, `evaluate` takes a map's 255 for a code unless the map declares it. Neither a result nor a `.npy` did.

**Fix.** A result with holes states its nodata value wherever it is given as a raster, as its file does.

**What is left.** A `.npy` and a bare array cannot state one. For those, `evaluate` must let only a map that is wider than bytes take over the truth's reading.

**Test.** `test_the_holes_of_a_result_are_no_class_beside_a_truth_of_16_bits`.

**Cost.** One pass over the labels.
