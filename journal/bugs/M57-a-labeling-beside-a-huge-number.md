# M57. A graph with -1e9 for "forbidden" stalled

**How it showed.** Since [M19](M19-M20-large-scores-in-a-graph.md), one entry of -1e9 made `label` end as `stalled`, with a gap of 1.4%, on a noisy chain whose best labeling it had found.

**The cause.** That entry leaves a unit of 2^-14, and the gap counts one for each factor. That is the whole tolerance if a labeling loses less than 0.06 for each factor, which is common.

**The fix.** A graph with fractions whose unit is coarser than 2^-24 is [lifted](M52-huge-entries-of-several-sizes.md) for a labeling too. That keeps the order of all labelings, and a lifted score shows how many huge entries it has. So the controller takes the score, the bound and the ceiling back to the graph as given, exactly, and judges the gap there.

It still stalls, with a true gap and the advice to write `-inf`, if the huge entries have no common measure, or if all other entries together come near one of them.

**The tests.** `test_graph_truth.py`: a graph with few conflicts. The test of M19 now demands convergence of its old graphs, and its old outcome of the same graphs with an odd constant. The fuzzer's long chains are labeled too.

**The cost.** Such a graph is read up to three times when it is submitted.
