# M58. The checker rejected a folder of tiny scores

**How it showed.** With scores near 1e-10, the reported score was above the labeling's own by 1e-17, and `tools/check.py` said so.

**The cause.** The checker was right. Each pixel's best score was rounded up to a multiple of 2^-64 before it was added up.

**The fix.** What that rounding leaves is added up too, in floating point and in a fixed order.

**The test.** `test_fractions.py`: the checker accepts a folder of tiny scores.

**The cost.** None.
