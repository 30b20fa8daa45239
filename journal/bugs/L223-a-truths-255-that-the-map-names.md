# Evaluate dropped a class of 255 that the map named

A tester of learning and the numbers left this as a lead, and its fixer repeated it. A map had the classes 0, 128 and 255, with their names. Without `--legend`, the truth's pixels of 255 were left out of every figure.

**Cause.** Only a legend, or a nodata value of 65,535 in the truth itself, made 255 a class there.

**Fix.** The map's own name for 255 does so too. A truth that declares 255 as its nodata value keeps that.

**Test.** `test_a_truths_255_is_a_class_if_the_map_names_it`.
