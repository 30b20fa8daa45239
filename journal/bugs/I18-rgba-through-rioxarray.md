# An RGBA image lost its holes in rioxarray

**Found by.** A tester of inputs.

**How it showed.** The clear collar got a class.

**Cause.** Python let four bytes pass, since the fourth may be a class. Only the engine can tell, and it was never asked.

**Fix.** Python asks the engine whether the file's fourth band is a mask. If that hides a pixel of the array, the array is refused, with two ways round.

**Test.** `test_an_rgba_image_does_not_lose_its_holes_in_rioxarray` in `tests/python/test_stale_metadata.py`.

**Cost.** The alpha band under such an array is read once more.
