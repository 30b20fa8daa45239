# NU6. Subnormal probabilities all counted alike

**Found by** a tester of numbers.

**How it showed.** With pins on a class whose float32 probability was e^-100, the score was -5,666, and the labeling's -6,431.

**The cause.** Our logarithm reads a float's exponent from its bits. Those of every subnormal are 0, so each came to about -88.

**The fix.** The reader of probabilities takes the logarithm of a subnormal's bits as a whole number, and subtracts 149 ln 2. That needs no arithmetic on subnormals, which is slow. The kernels' own logarithm never sees one, and is unchanged.

**The test.** `tests/maps/test_forced_labels.py::test_a_pin_on_a_subnormal_probability_costs_its_logarithm`.

**What it cost.** A comparison, a conversion and two selections for each probability in floats, beside a logarithm of about twenty operations. It was not measured.
