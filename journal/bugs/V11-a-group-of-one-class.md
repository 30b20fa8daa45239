# V11. In `--min-area`, a group overruled its only class

**Found by** a tester of updates and vector files.

**How it showed.** `oak=0,trees=5000` merged the oaks, and the other order did not. `oak=5,000` was read as two entries.

**The cause.** Entries were ranked by the number of their classes, which tied.

**The fix.** A class's own entry ranks above a group's. Two different areas of one rank for the same classes are refused, and so are three digits after a comma that begin with 0. `oak=1,500` has two meanings, and is refused too (`test_a_least_area_with_a_comma_for_thousands_is_refused`).

**Test.** `test_a_class_overrules_the_least_area_of_a_group_that_has_no_other`.

**Cost.** `oak=20,100` must be written as `100,oak=20`.
