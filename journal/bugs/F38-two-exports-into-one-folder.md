# F38. Two exports into one folder

**How it showed.** An `export` that was frozen woke after a later one had filled the same folder, and replaced its files one by one. If both ran at once, the folder could hold parts of two models.

**Cause.** The folder was checked to be free only at the start. `audit` did not take its place in the order of writers either.

**Fix.** An export never replaces a file, so the folder belongs to whoever is first to put one there. `audit` publishes like any other writer of a plain file.

**Test.** `test_a_late_export_leaves_the_later_model_alone` in `tests/maps/test_overtaken_writers.py`.

**Cost.** The chunks of a graph's export that was interrupted must be removed before the folder is used again, as a grid's arrays always had to be.
