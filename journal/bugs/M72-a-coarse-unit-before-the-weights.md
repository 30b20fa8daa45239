# M72. Huge entries coarsened a graph's fractions before the weights read them

**How it showed.** A reviewer of [M63](M63-the-gap-of-a-weighted-graph.md) saw a large weighted graph stall, with `-inf` in its regions and -1e9 in its scores. The fixer of M66 reproduced that on a chain of 200,000 variables, which stalled at a gap of 0.19%.
The same cause gave wrong beliefs. Beside masks without a common measure, 3,000 variables that move as one each preferred a label by 1e-6, and rounding made 2^-14 of that. Their beliefs were off by 0.04.

**The cause.** The reader chose a unit that leaves a solver room for the largest entry, and for sums along forbidden entries, which could be as coarse as 2^-12. But no solver reads that graph: the weights round it again, to a unit of their own.

**The fix.** A graph that is read for weights has at least 24 fraction bits, whatever its entries, which still fit in 64 bits. So the reader no longer lifts it, and the weights no longer undo a lift.

**The tests.** `test_graph_truth.py`: a large weighted graph with both kinds of mask converges; under weights rounding does not add up to a wrong belief. The test of M63 now demands `converged` for the graph that used to stall.

**The cost.** The bounds and beliefs of such graphs differ a little. They are read up to twice less.
