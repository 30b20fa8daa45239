# US4. A night's trials read the mosaic otherwise than its map did

**Found by** a tester who worked as a mapping team, and as NU2 by a tester of learning.

**How it showed.** With `--like`, the report had an accuracy of 0.79 and the map 0.995. With `--bands 2-4` or `--asset`, every night failed after its training, and asked for the flag that it had been given.

**Cause.** Each step built its own command line, and the trials passed on only `--trust-input`.

**Fix.** `_night_flags.Flags` gathers one description of the mosaic from all the sets of flags, and every step that reads the mosaic gets it. Two values for one such flag are refused. The report proposed new flags for the command, but then the old way to give them would have stayed wrong.

**Tests.** `test_each_night_reports_and_is_judged_by_the_map_that_it_made` in `tests/test_a_week_of_nights.py`, which types the description in either set or in both, and `test_a_mosaic_with_two_descriptions_is_refused`.

**Cost.** A night can no longer learn from its mosaic on one grid and label it on another.
