# PB12 and KN62. One pin changes labels all over a converged map

**Found by** a tester of outputs and updates.

**How it shows.** Under `never_beside`, one pin woke all six tiles of a converged map, and 71 labels changed more than 1,000 pixels away. So did an update with no change at all. The figures stay true.

**Cause.** A job converges by its best labeling and its best bound, which may be of two rounds. The map keeps the multipliers of the labeling's round, whose gap may miss the tolerance. The update then wakes the worst tiles of the whole map, as it does for a parent that was cut short, and they take any better labels that they find.

**Fix.** If the parent had converged, only its bound is lacking. So its debtors, and the tiles that they call, pass messages but keep their labels, until a change reaches them. How far a change reaches travels in the borders, beside the calls. The mark for such an update is a setting of its task, since a plan's packed layout cannot change.

| 39 maps of 40 x 1,200 under a rule, whose best labels and best bound were of two rounds | Before | After |
|---|---|---|
| An update with no change has changed labels in | 39 | 0 |
| Its rounds | 3 to 7 | 3 to 5 |
| One pin, in the update after that, has changed labels over 790 pixels away in | 10 | 0 |

All updates converged, before and after.

To keep the multipliers of the bound's round, a cluster would have to hold the outputs of two rounds. To let no job end before one round proves it would cost dozens of rounds on hard scenes, and help no map that exists.

**Cost.** The first update of such a map still reads and solves its worst tiles, wherever they lie.

**Tests.** `test_one_pin_changes_no_far_label_of_a_converged_map` and `test_an_update_without_a_change_proves_the_labels_that_the_map_has`.
