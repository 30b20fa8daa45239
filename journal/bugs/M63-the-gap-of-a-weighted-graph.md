# M63. With weights, one huge entry hid a graph's gap

**How it showed.** With `--weights`, a chain of small scores and two entries of -1e9 `converged` with a gap of 0.06%, where the true gap was 0.8%. The bound was true.

**The cause.** It is [M19](M19-M20-large-scores-in-a-graph.md) under weights. The reader rounded the graph's own entries to 2^-14, and the gap counted only the unit of the weighted graph, which is 2^-20.

**The fix.** The gap also counts the reader's unit, times the greatest strength. So that such jobs do not stall, the reader [lifts](M57-a-labeling-beside-a-huge-number.md) the graph as for a labeling, which keeps its fractions, and the weights undo that entry by entry. Where there was no lift, a job could stall. [M72](M72-a-coarse-unit-before-the-weights.md) has replaced that lift by a finer unit.

**The test.** `test_graph_truth.py`: an outlier does not hide the gap of a weighted graph.

**The cost.** Such a graph is read up to three times when it is submitted. The bound of any large weighted graph with fractions is higher, by about 2^-32 times the strength for each factor.
