# N65. A lazy xarray of two dimensions ended in a ValueError

**How it showed.** A tester of the clients labeled one, and got a bare `ValueError` after the job had run.

**The cause.** The array was read as one band, as its file would be. But the result's coordinates were made by dropping the first dimension, which here was the rows.

**The fix.** The result takes the last two dimensions.

**The test.** The one that names this ID in `tests/python/test_like_its_file.py`.

**The cost.** None.
