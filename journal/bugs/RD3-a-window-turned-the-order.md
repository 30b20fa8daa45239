# RD3. A window changed which item lay on top

**Found by** a tester of formats and stores, and as US15 by a tester of a mapping team's work.

**How it showed.** Wrong answer. January lay over June in the whole map, and June over January in a window, because an item of September shared the grid of January 20 km away.

**Cause.** All the files of a grid took the place of the last of them, and a window left far items out before that was decided.

**Fix.** Only files that overlap order their layers. See [the decision](../the-order-of-files-on-several-grids.md).

**Test.** `test_the_latest_file_with_data_lies_on_top_at_each_pixel_whatever_the_window` and `test_files_of_one_grid_stay_joined_unless_a_file_lies_between_them`.

**Cost.** If grids alternate in a list, each file's outline is projected once more at submission. Files that alternate on the same ground take more layers, of which a mosaic may have 4,096.
