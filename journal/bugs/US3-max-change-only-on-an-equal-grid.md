# US3. `--max-change` held only on an equal grid

**Found by** a tester who worked as a mapping team, and as NU3 by a tester of learning.

**How it showed.** A mosaic of which three eighths were spoilt was published if it had also gained a column.

**Cause.** An earlier map on any other grid was taken for no earlier map.

**Fix.** `_changes.Earlier` reads it on tonight's grid, by the engine's nearest pixel, and counts its labels beyond that grid as changed. A night with a limit fails if `current` exists and cannot be compared. [The design](../a-gate-on-the-real-map.md) says what counts.

**Tests.** `test_each_night_reports_and_is_judged_by_the_map_that_it_made` in `tests/test_a_week_of_nights.py`, and beside it `test_maps_are_compared_by_place_and_by_class_in_any_crs` and `test_a_night_that_cannot_compare_keeps_its_limit_by_failing`. One line of `test_the_places_to_review_are_those_with_most_doubts_and_changes` had asserted the bug, and now asserts the count.

**Cost.** A night with `--max-change` now fails if its map has shrunk by more than that, or if `current` leads to a night that was removed.
