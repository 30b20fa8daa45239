# F100. A mosaic was refused if each file had names of its own for its bands

**How it showed.** A tester of the fix for [F87](F87-bands-in-another-order.md) gave a pattern of files whose bands were called `t1_B2`, `t2_B2` and so on.

**The cause.** That fix demanded equal names, though only a name in another place is evidence of a mistake.

**The fix.** A mosaic is refused only if a name is that of one band in one file, and of another in any other.

**The test.** The one that names this ID in `tests/python/test_like_its_file.py`. That of F87 had a case of names that merely differed. It now has two more of names that have moved.

**The cost.** Files with different bands under different names are taken to be alike, as they were before F87.
