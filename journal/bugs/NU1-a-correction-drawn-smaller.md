# NU1. A warm night ignored a correction, and KN10, a removal

**Found by** a tester of learning. KN10 was a stated limit.

**How it showed.** Wrong answer. A lake had the wrong class, and its polygon was drawn anew inside the shore. The next `learn --weights` converged without training on a pixel, and the lake stayed wrong for good. A wrong polygon that was only deleted lived on in the same way.

**Cause.** The ledger kept a count and a count sketch for each square of 128 pixels, and sorted each changed square into added, corrected or removed. The sketch's distance has a spread of half its value, so a correction hid behind any larger removal or addition in its square. Nobody looked at removals, since small steps cannot unlearn one.

**Fix.** Only additions are learned by small steps. Once 64 pixels have lost their annotation since the last fresh start, whether removed or corrected, training starts afresh. That deletes the sketch, the three kinds and the test of whether a correction "contradicts" the weights.

The ledger now counts each class's pixels in each cell of 32 x 32, in 262,144 hashed counters. Whatever a counter has lost was withdrawn.

**What failed.** My first ledger counted each class in each whole square. The test of a correction beside an addition failed at once: the new polygons of the old class, elsewhere in that square, made up for the corrected ones. I also thought of looking at each changed square's misses by itself. But on real ground those vary so much that it would either start afresh nearly always or miss small corrections, and it says nothing of a removal.

**What is left.** A withdrawal is not counted as far as the same class gains pixels in the same cell on the same night, as when a polygon is nudged. Those squares are still trained on.

**Tests.** `test_no_withdrawn_annotation_lives_on_in_the_weights`, `test_small_withdrawals_add_up_to_a_fresh_start`, and `a_correction_hides_neither_behind_a_removal_nor_behind_an_addition`. The last step of `test_no_night_reports_the_objective_of_other_data` had demanded that a removal keeps the weights. It now demands those of a fresh run.

**Cost.** A night that deletes or corrects a polygon takes a fresh start's time, and moves the map as one does: [about eight times as long, and one or two labels in a hundred](../a-night-builds-on-the-last.md). The ledger has up to 16 entries more for each square and class, and stays under 2 MB. The first night after the upgrade starts afresh, which also ends any correction that 0.6.0 has dropped.
