# NU15. A sample could lose a class

**Found by** a tester of numbers.

**How it showed.** Among 13.7 million annotated pixels, a rare class had four polygons that the lots did not draw. The features had no data under the largest. `learn` converged in silence, and no map had the class.

**The cause.** A sample adds the square that has most of each class, going by annotations alone. Jobs that train on everything had the same fault: their first classifier is fitted to 1,024 windows and the richest of each class.

**The fix.** A sample counts the annotations that it loses to missing data. If that leaves a class with under 256 pixels, and it has more elsewhere, the squares are searched in the order of their lots. The class gets up to 16 windows with data, or as many pixels as one window holds, and their squares are trained on.

**The tests.** The first two of `tests/test_classes_without_data.py`.

**What it cost.** Nothing unless a class is short of data, and other jobs keep their bits. Then it takes at most one more pass over the annotations, for all such classes together, and the features under their windows.
