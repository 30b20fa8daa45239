# N21. `rasterize` took the last of two classes of one name

**How it showed.** Polygons with that name got the last class's code without a word, and the first one's code was refused.

**The cause.** The legend was read into a dict by name.

**The fix.** Every code is allowed, and a name that stands for two codes is refused.

**The test.** `python/test_polygons.py::test_a_name_that_two_classes_share_is_refused_and_their_codes_are_not`.

**The cost.** None.
