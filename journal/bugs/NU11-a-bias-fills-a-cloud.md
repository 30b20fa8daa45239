# NU11. A legend's bias filled a cloud with its class

**Found by** a tester of numbers, with a reference written anew in NumPy. Our own reference in `tests/maps/test_series.py` had the same fault as the program.

**How it showed.** Six dates show only field and town, and a cloud covers the last four. With a bias of 0.5 for wetland, the whole cloud became wetland.

**The cause.** A cloud was filled with zeros, and the biases were added afterwards. Over four dates they came to 2 nats, which is more than a change costs.

**The fix.** A bias corrects an observation, so a pixel without one takes none. A date now gets its terms first, and its clouds and its pins on clouds are filled afterwards. Biases lie beside the planes and are not added into them, so the planes have an *annex* that marks such pixels.

| Other way | Why not |
|---|---|
| Fill a cloud with minus the biases | Planes of bytes cannot hold them. As floats, 180 classes take four times the memory on every date with a mask |
| Cancel the biases by preferences, as `--previous` does | The sums of floats do not cancel exactly, so a cloud's classes would not tie, and its score would not be 0 |

A pin or an earlier map on a hole of a single date keeps its bias. There it cannot change a label, and the reported scores stay as they were.

**The tests.** `tests/maps/test_clouds.py::test_no_bias_fills_a_cloud_with_a_class_that_no_date_shows`, and the corrected reference of `test_series.py`, which checks scores and certificates.

**What it cost.** Under clouds with biases, one more plane for each block, which uploads carry too. Other planes have the bytes and the hashes that they had. Speed was not measured.
