# M61. A fractional strength within the contract's limit was refused

**How it showed.** A folder with a penalty of 10,000 and a strength of 104.5 was refused, though their product is below the 2^20 that the contract allows. So was a strength of 1.5 with a penalty of 600,000.

**The cause.** The limit on a strength was rounded down to a whole number.

**The fix.** It no longer is.

**The test.** `test_fractions.py`: a fractional strength times a penalty may reach the limit.

**The cost.** None.
