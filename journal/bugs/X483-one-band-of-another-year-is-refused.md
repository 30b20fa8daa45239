# X483. Weights for water2023 refuse water2024

**Found by** a tester who attacked the fixes of inputs.

**How it shows.** A sound input is refused. Promise 122. Weights that were learned from one band called `water2023` refuse `water2024` as "another class". So it is with `water_2023-May-01` and `water_2023-Jun-01`, and with `water_v1` and `water_v2`. The earlier program takes them all, and `--trust-input` gets round it. But weights for `class_1` still take `class_2`.

**Cause.** The fix for one band of another class caused the refusals. `subject` in `class_names.rs` drops only words that are mostly digits, and only beside a year. So a joined year, a month and a version count as parts of the class.

**Fix.** It also drops a year from 1900 to 2099 within a word, a month or a quarter beside a year, and a version such as `v1.2`. The test is `tests/python/test_dated_bands.py`.

**Not chosen.** To drop all digits would take `pm10` for `pm25`, and to drop seasons would take winter wheat for spring wheat. So `water_summer` still refuses `water_winter`.

**Cost.** Classes that differ only by such a word, as `habitat2010` and `habitat2020` do, pass for one another.
