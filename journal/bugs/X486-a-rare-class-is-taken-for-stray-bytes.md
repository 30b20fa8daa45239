# X486. The sure pixels of a rare class are taken for stray bytes

**Found by** a tester who attacked the fixes of inputs.

**How it shows.** A sound input is refused. Promise 122. One band of bytes out of 255 has 256 x 256 pixels, and one car of 3 x 3 with 200 or more. The earlier program labels both of these:

- The ground is 30, with a deviation of 12. Now the band "stays below 101".
- The ground has the votes of eight trees, of which 3% are wrong. Now it looks "like percent", and is advised the scale 0.01, which is wrong.

`--trust-input` gets round both.

**Cause.** The fix for percent with a stray byte caused it. `has_only_strays_above_100` only counts the high bytes, and does not see that they touch each other. In the votes, `piles_up` takes the one value 95 for a pile below 100.

**Fix.** A few high bytes are no strays if three different ones touch in rows, unless the rest piles up below 100. Nor are they if every value is a step of one vote out of 255. The test is `tests/python/test_rare_high_bytes.py`.

**Rightly refused.** To touch is not enough. A car whose pixels are all 223, on unsure ground, has the very bytes of percent with a small flag, in which over 2,000 other pixels have the class. The test now asserts that refusal.

**Cost.** Percent that are never sure pass for bytes if three different flags or damaged bytes touch.

**Undone in part.** That cost was [a wrong answer](X501-a-resampled-flag-passes-for-an-object.md). Only the votes still pass.
