# One undeclared -9999 wiped out a guide's contrast

A tester of learning and the numbers left this as a lead, and its fixer repeated it. With one such pixel, the guide's real edges all but stopped counting.

**Cause.** The scale of contrast is a mean of squared differences, which left out only infinities.

**Fix.** Pixels with a usual code for missing data are left out too, if they would double the sum and the others have any contrast. So a mask of 0 and 65,535 is still a guide. The filter takes a median, and was never affected.

**Test.** `test_an_undeclared_code_for_missing_data_leaves_a_guide_its_contrast`.

**Cost.** Maps with such a guide change. An update keeps its parent's scale, so only a fresh map gains.
