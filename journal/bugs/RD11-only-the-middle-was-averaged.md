# RD11. Only the middle of a far coarser pixel was averaged

**Found by** a tester of formats and stores.

**How it showed.** Wrong answer. From 1 m to 300 m, a class with a small lead in the middle of each pixel got the whole map.

**Cause.** The reach was cut to 64 pixels without a word. A second cause came to light in the fix: a patch of one row or column has no step along that axis, so it averaged nothing there.

**Fix.** A pixel with a longer reach adds up its surroundings in stripes, in doubles. Longer lists of taps would not do, since their weights have 22 bits and their window must fit in memory. A thin patch asks the projection for its step. A ratio above 32,768 is refused.

**Test.** `test_all_the_finer_pixels_with_data_are_averaged`.

**Cost.** Each source pixel is now read, and added four times, where most were skipped.
