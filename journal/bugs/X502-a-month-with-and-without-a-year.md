# X502. A month counted as part of a class unless a year stood beside it

**How it showed.** Weights that were learned from a band called `water_may` refused one called `water_may_2024` as another class.

**Cause.** The fix of [X483](X483-one-band-of-another-year-is-refused.md) dropped a month only beside a year, so the two names had different subjects.

**Fix.** A month is always dropped, unless the name has nothing else and no date. `mar` may be the sea.

**Test.** `tests/python/test_dated_bands.py`.
