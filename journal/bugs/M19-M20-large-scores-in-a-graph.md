# M19, M20. Large scores in a graph

**M19, how it showed.** This is [M1](M1-M2-rounding-a-float-grid.md) for graphs. One score of -1e9 in a chain of scores of about 1e-5 gave `converged` with a gap of 0, for labels that were far from the best. With scores and a temperature of 0.001, beliefs were off by 0.03.

**The cause.** The largest entry decides the unit, which was 2^-14, and neither the gap nor the temperature was held against it.

**The fix.** If the unit is coarser than 2^-20, the gap counts one unit for each factor. A job whose tolerance that rules out stalls, and says why. A temperature of less than 64 units is refused. [M34](M34-rounding-at-any-unit.md) has since extended both rules to every unit.

**The tests.** `test_graph_truth.py`: an outlier.

**The cost.** A graph with fractions and an entry beyond 2^24 no longer reaches a gap of 0. Models of whole numbers are untouched.

**M20, how it showed.** A star whose leaves lie in other tiles and pull at its hub with 400,000 nats did not converge. If two tiles pulled different ways, each by more than 65,536 nats, the hub could not tell which was the stronger.

**The cause.** What crosses a seam ends at 2^48 units. [M6](M6-sums-along-hard-constraints.md) makes room for sums along forbidden entries, but nothing did for the sum at one variable.

**The fix.** A graph's header has its greatest *pull*, the sum of the ranges of all factors at one variable. The solver rounds the graph to a unit in which that fits (`model::graph::Coarser`), and adds no more bits than leave room for it. That holds for every reader alike.

**The tests.** `test_graph_truth.py`: a star with large scores; a hub that two chunks pull apart.

**The cost.** A graph in several tiles with a pull above 32,768 has a coarser unit than 2^-32. Its marginals are refused above 2^35, or above 2^43 in one tile. The header has new fields.
