# N54. With weights, marginals were named after the input's bands

**How it showed.** A tester of the clients gave `marginals` an xarray with a `class` coordinate, and weights whose legend listed the same classes in another order. `probabilities.sel({"class": "water"})` was another class's. With fewer classes than bands, the finished job raised a `ValueError`.

**The cause.** The result copied the input's `class` coordinate. But with weights the bands are features, and the classes are those of the weights.

**The fix.** With weights the coordinate comes from the job's legend, and is left out if there is none. A single band, which stands for two classes, now gives the two names that its file would.

**The test.** `test_with_weights_the_classes_are_not_named_after_the_bands` in `tests/python/test_arrays.py`.

**The cost.** None.
