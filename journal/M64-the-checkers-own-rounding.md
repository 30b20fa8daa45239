# M64. The checker rejected a right certificate for its own rounding

**How it showed.** For a folder with fractions whose least penalty is large, `tools/check.py` said "reported bound -31.287269013769773, but the certificate proves only -31.287269013769766".

**The cause.** The checker allows 1e-14 of the sums that it takes in floating point. It left out one of them, which is what every edge pays whatever the labels are. The two numbers differ by two of their last bits.

**The fix.** The allowance counts the size of the ceiling too. Models of whole numbers are still checked exactly.

**The test.** `test_fractions.py`: a folder whose ceiling is mostly what every edge must pay.

**The cost.** None.
