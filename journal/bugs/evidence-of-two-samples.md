# Evidence of two samples was read as one

**Found by.** A tester of inputs, as a lead.

**How it showed.** A file with the lines `2`, `0` and `1 2 1` observed two variables, where its samples observe none and one.

**Cause.** The format was told by the number of words alone.

**Fix.** A count on its own line, with so many whole samples on the lines after it, is refused.

**Test.** The first test in `tests/python/test_two_meanings.py`.

**Cost.** None. The same words on one line are still one sample.
