# V3. A road narrower than a pixel became scattered dashes

**Found by** a tester of updates and vector files.

**How it showed.** A track with `--line-width 3` on pixels of 10 m got 56 pixels, where it got 192 without a width.

**The cause.** A polygon counted as thin only if it covered no centre at all, and a long one nearly always covers some.

**The fix.** A polygon that is on average narrower than a pixel gets all that it touches, if it anywhere crosses a row or a column of centres without covering one. The width alone would not do: a narrow strip that lies along a row has its pixels already. A thin tail of a wide polygon still goes by the centres.

**Test.** `test_a_road_that_is_narrower_than_a_pixel_shows_all_along`.

**Cost.** Such polygons get more pixels than before, and each takes two more intersections.

**Tails, later.** What is left of a polygon after a morphological opening by one pixel is now drawn as a sliver, if it is over 16 pixels long. A shorter part is the tip of a corner, and goes by the centres as in GDAL. `test_so_does_a_track_that_leaves_a_wide_yard` shows it. Each long polygon that is not convex takes two buffers more.

**Undone.** It also drew [hairline spikes](X487-a-hairline-spike-takes-pixels.md) over their neighbours.

**Tails, with a least width.** That fix is back, with a second opening that takes away whatever is narrower than a tenth of a pixel. Such a part is taken for a spike, and goes by the centres. It costs two more buffers.
