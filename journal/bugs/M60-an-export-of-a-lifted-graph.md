# M60. An export turned -1e9 into -7

**How it showed.** Since [M57](M57-a-labeling-beside-a-huge-number.md), `seamline export` of a graph with fractions and huge entries wrote a small number in place of each huge one, and said nothing. The copy had other scores, bounds and gaps, and at a high temperature its forbidden labels became likely.

**The cause.** `export` reads a graph as a labeling job does, which now lifts it. Only the job's reports undid the lift.

**The fix.** The writer undoes it too, entry by entry. That is exact, so such a copy now also keeps its fractions more finely than to 2^-14.

**The test.** `test_graph_truth.py`: an export keeps huge entries.

**The cost.** None.
