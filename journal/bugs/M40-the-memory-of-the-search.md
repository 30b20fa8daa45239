# M40. Marginals of a hard graph needed half as much memory again

**How it showed.** Since [M17](M17-a-hard-graph-in-parts.md), the marginals of a lattice of 62,500 variables with forbidden entries needed 580 MiB on one thread, for 375 MiB before, so small nodes refused them.

**The cause.** The search for a witness reserves up to nine times a small graph's size, and that was added to the workspace of the thread that runs it. But the search is over before that thread begins its tile.

**The fix.** Only what the search needs beyond one workspace is reserved for it.

**The test.** `test_graph_truth.py`: forbidden entries add nothing to the memory.

**The cost.** None.
