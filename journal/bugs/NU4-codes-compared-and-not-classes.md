# NU4. A night compared codes and not classes

**Found by** a tester of learning and the nightly run.

**How it showed.** After a legend without values was sorted by name, a night reported that 100% of the labels had changed. With `--max-change` every later night failed.

**Cause.** The review compared the two maps' numbers.

**Fix.** It translates the earlier codes by `Legend::find_in`, as weights are. So a class that keeps its code and only gets a new name is no change either.

**Tests.** `test_each_night_reports_and_is_judged_by_the_map_that_it_made` in `tests/test_a_week_of_nights.py`, and `test_maps_are_compared_by_place_and_by_class_in_any_crs`.

**Cost.** None.
