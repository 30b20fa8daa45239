# A polygon's number meant the next class

**Found by.** A tester of inputs.

**How it showed.** With classes called 1, 2 and 3, a polygon with the number 1 got the class called 2.

**Cause.** A number was always taken for a code.

**Fix.** A number that is one class's name and another's code is refused.

**Test.** The first two tests in `tests/python/test_classes_of_polygons.py`.

**Cost.** None.
