# X483. Weights for water2023 refuse water2024

**Found by** a tester who attacked the fixes of inputs.

**How it shows.** A sound input is refused. Promise 122. Weights that were learned from one band called `water2023` refuse `water2024` as "another class". So it is with `water_2023-May-01` and `water_2023-Jun-01`, and with `water_v1` and `water_v2`. The earlier program takes them all, and `--trust-input` gets round it. But weights for `class_1` still take `class_2`.

**Cause.** The fix for one band of another class caused the refusals. `subject` in `class_names.rs` drops only words that are mostly digits, and only beside a year. So a joined year, a month and a version count as parts of the class.

**Open.** No fix has been tried. We kept the refusal, since it ends a wrong answer. The test is `tests/python/test_dated_bands.py`.
