# A few parcels of -9999 made a graph's weights useless

A tester of learning and the numbers gave ten of 3,000 parcels the features -9999, as zonal statistics do for a parcel without pixels. Learning converged, and the accuracy fell from 0.979 to 0.303.

**Cause.** Each feature was divided by its plain deviation, which the codes made 400 times too large. The features of regions were spread between their least and greatest value in the same way.

**Fix.** The usual codes are left out of a deviation or a range that they would more than double. A code that then lies over 20 deviations out is moved to 4, so the weights can still learn from its presence. The weights record those features, lest they refuse the same codes as other units.

**Not chosen.** To fit limits as for the bands of scenes would cover any outlier, but a graph's plan is stored without names and has no room for them. [Other wild values](wild-values.md) were mended later.

**Tests.** `tests/python/test_learning_from_parcels.py`.
