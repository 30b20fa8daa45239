# X481. Sound bands lose their names, and a legend in another order passes

**Found by** a tester who attacked the fixes of inputs.

**How it shows.** Wrong answer, in silence. Promises 122 and 289. A file has the bands water, trees and town, and its middle is all forest. Its xarray is blurred over 5 x 5 pixels with `copy(data=...)`. The legend trees, water, town is then taken, so the map calls the water trees. Without the blur it is refused.

Without a legend, the classes are called 0, 1 and 2. That also happens after a softmax, and to an unchanged array in memory whose file was since rewritten.

**Cause.** The fix of Z13 caused it. `is_another_band` in `_stale.py` compares ranks in the middle 64 x 64 pixels. Where one class fills those, the ranks are only noise, which any filter changes. `without_stale_names` then blanks the names, and so ends the check of the legend. A doubted name should still bind a legend, as that of a single band does.

**Fix.** That comparison of ranks was undone, since it was a guess either way. So Z13 is open again for bands that were renumbered or joined. The test is `tests/python/test_filtered_bands.py`.
