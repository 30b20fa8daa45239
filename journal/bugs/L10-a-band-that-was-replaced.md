# After one band was dropped and another added, every night failed

A tester of clients and numbers changed the bands from blue, green and red to green, red and infrared. The script learned, and then exited with 1, night after night.

**Cause.** `label` rightly refused last night's weights. The script excuses that only if tonight's are for other classes or bands, and it compared the number of the bands alone.

**Fix.** It compares their names too.

**Tests.** `test_a_night_gets_past_one_band_that_is_dropped_and_one_that_is_added`.

**Cost.** None.
