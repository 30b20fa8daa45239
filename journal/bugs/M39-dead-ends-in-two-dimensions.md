# M39. A large hard lattice with evidence got no marginals

**How it showed.** Since [M17](M17-a-hard-graph-in-parts.md), `marginals` failed as `no_labeling` on easy lattices of 230,000 variables of which one in a hundred was known: heights that differ by at most 1, ordered labels, and four colours. They had got their beliefs before, with a warning.

**The cause.** The search's window looks ahead in the order of the districts. In two dimensions a district also borders on some that come much later. Its labels were fixed for good without a look at those, and evidence a step beyond the seam then contradicted them.

**The fix.** After such a dead end a second search takes one district at a time. Where a district cannot be labeled beside the earlier ones, it gets a halo of 24 steps on all sides, and then of 192 as far as that fits in the window's memory (`witness::patch`). Earlier labels in the halo may change. Labeling uses the same witness.

It can still give up, if evidence forces labels further away than a halo reaches. The status then says that there may be a labeling.

**The test.** `test_graph_truth.py`: a large hard lattice with evidence.

**The cost.** The second search reads each district about eight times, on one thread. It runs only where the job would have failed.
