# PB12 and KN62. One pin changes labels all over a converged map

**Found by** a tester of outputs and updates. It is open, and `test_one_pin_changes_no_far_label_of_a_converged_map` is expected to fail.

**How it shows.** Under `never_beside`, one pin woke all six tiles of a converged map, and 71 labels changed more than 1,000 pixels away. So did an update with no change at all. The figures stay true.

**Cause.** A job converges by its best labeling and its best bound, which may be of two rounds. The map keeps the multipliers of the labeling's round, whose gap may miss the tolerance. The update then wakes the worst tiles of the whole map, as it does for a parent that was cut short, and they take any better labels that they find.

**A draft,** which has never been compiled, is `journal/patches/debtors-keep-their-labels.patch`. If the parent had converged, only its bound is lacking. So such tiles pass messages but keep their labels, until a change reaches them. Planning must also set `keeps_labels` where there are debtors and the parent's status is `converged`.

To keep the multipliers of the bound's round, a cluster would have to hold the outputs of two rounds. To let no job end before one round proves it would cost dozens of rounds on hard scenes, and help no map that exists.
