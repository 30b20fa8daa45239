# L204. No data counted in the patches

**Found by** a tester of learning and the numbers.

**How it showed.** A map had 3,147 patches in a megapixel, and 33 in a wide frame without data. Each hole counted as a patch.

**Cause.** `evaluate` counted all pixels and all runs. So did `tools/score.py`, which is why no test saw it.

**Fix.** Both leave out pixels without data.

**Test.** `test_no_data_is_neither_a_patch_nor_a_part_of_the_megapixel`.

**Cost.** The figure changes for maps with holes.
