# M7, M11. Hard constraints across tiles and districts

**How it showed.** `marginals` wrote beliefs for an odd ring that allows no labeling (M7). `label` found none for a chain that has two (M11).

**The cause.** Marginals knew only the contradictions that messages find. Labeling searched one district at a time, with its neighbours' labels held.

**The fix.** A graph with forbidden entries is searched as one district, if its pieces take up to 48 MiB, which is about 300,000 variables of two labels. Marginals run that search in round 0, and fail on a proven contradiction. If it gives up, or the graph is larger, they come with a warning. What is left is [M17](M17-a-hard-graph-in-parts.md).

**The tests.** `test_graph_truth.py`: odd and even rings; a chain in any tiles.

**The cost.** One tile searches the whole of such a graph, so a round is slower and a thread may need about 300 MiB more, or twice that for marginals.
