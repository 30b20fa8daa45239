# M19, M20. Large scores in a graph

**M19, how it showed.** This is [M1](M1-M2-rounding-a-float-grid.md) for graphs. One score of -1e9 in a chain of scores of about 1e-5 gave `converged` with a gap of 0, for labels that were far from the best. With scores and a temperature of 0.001, beliefs were off by 0.03.

**The cause.** The largest entry decides the unit, which was 2^-14, and neither the gap nor the temperature was held against it.

**The fix.** If the unit is coarser than 2^-20, the gap counts one unit for each factor. A job whose tolerance that rules out stalls, and says why. A temperature of less than 64 units is refused. With finer units the gap is still that of the rounded model, whose scores are within a millionth of those given.

**The tests.** `test_graph_truth.py`: an outlier.

**The cost.** A graph with fractions and an entry beyond 2^24 no longer reaches a gap of 0. Models of whole numbers are untouched.

**M20 (open).** A message ends at 2^48 units, which is 65,536 nats. [M6](M6-sums-along-hard-constraints.md) makes room for sums along forbidden entries, but not for a hub whose many soft regions lie in other tiles. Such a star does not converge. Its status is honest and its bound is true. The unit would have to follow the greatest sum at any variable, which the survey does not find yet. Its test in `test_graph_truth.py` is expected to fail.
