# US21. The map that a night published was never scored

**Found by** a tester who worked as a mapping team, and as NU2 by a tester of learning.

**How it showed.** With `--min-iou 0.7 --label-flags "--min-area 5ha"`, a night published a map with a mean IoU of 0.44. The network had 0.61, and the report said 0.97.

**Cause.** The gate judged trials that were made without `--label-flags`.

**Fix.** Trials take those flags, and only choose the weights. Where the held-out annotations lie on the mosaic, the finished map is scored, reported and judged. [The design](../a-gate-on-the-real-map.md) has the cases.

**Tests.** `test_each_night_reports_and_is_judged_by_the_map_that_it_made` in `tests/test_a_week_of_nights.py`, and `test_held_out_scenes_are_found_as_learn_finds_them_and_labeled_with_the_maps_flags` beside it.

**Cost.** One more pass over the map, or up to four if it has an area of interest or a window. A night that will fall short now labels its mosaic first. Neither was timed.
