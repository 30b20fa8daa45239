# N48. An undeclared code for missing data made learning lose its bands

**How it showed.** Reflectances had -9999 in 2% of the annotated pixels, and no nodata value, as an array has after a plain `read()`. The job said `converged`, with an accuracy of 0.39 for three classes, against 0.997 without the code.

**The cause.** As in [N15](N15-infinite-features.md), only the outer 0.5% of a band are trimmed, so the code set the band's scale. That fix knew only codes from 1e20 up.

**The fix.** A band's least or greatest value also counts as infinite if more than 0.5% of the sample have it, its size is at least 999, and it is more than 999 times the others' range away from them.

**The test.** `test_learning.py::test_nor_does_a_code_for_missing_data_that_the_file_does_not_declare`.

**The cost.** Only the weights of such bands change. A nearer code, or two codes in one band, still weigh on its scale. Declare the nodata value, and those pixels are left out altogether.
