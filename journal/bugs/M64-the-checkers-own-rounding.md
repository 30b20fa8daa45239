# M64. The checker rejected a right certificate for its own rounding

**How it showed.** For a folder with fractions whose least penalty is large, `tools/check.py` said "reported bound -31.287269013769773, but the certificate proves only -31.287269013769766".

**The cause.** The checker allows 1e-14 of the sums that it takes in floating point. It left out one of them, which is what every edge pays whatever the labels are. The two numbers differ by two of their last bits.

**The fix.** The allowance counts the size of the ceiling, where that exceeds the sum of the pixels' best scores. Models of whole numbers are still checked exactly.

**The test.** `test_fractions.py`: a folder whose ceiling is mostly what every edge must pay.

**The review,** by somebody who did not write it. The old check was wrong. For 40 such folders, the reported bound was within half of its last bit of what the certificate proves in exact fractions. The checker's own ceiling was off by up to 3 last bits, and it allowed 0.64. It now allows about 85, which is a millionth of a quantum, and about twice the worst error of a pairwise sum.
The first fix *added* the ceiling's size, which up to doubled the allowance of ordinary folders without need. It now takes the greater of the two, so a folder whose least penalty is 0 is checked as strictly as before.

**The cost.** None.
