# M17. A graph with hard constraints that is searched in parts

**How it showed.** This is what [M7 and M11](M7-M11-hard-constraints-across-districts.md) left. A graph that is too large to search as a whole, or that is labeled with `--tighten`, was searched a district at a time. `label` failed as `no_labeling` on a plain chain, and `marginals` wrote beliefs, with a warning, for a ring that allows no labeling.

**The cause.** Each district held its neighbours' labels fixed, so nothing saw a constraint that runs through several of them. And marginals went on when the search had left the question open.

**The fix.**
- `--tighten` finds its cycles in districts of their own, and no longer narrows the search.
- A graph of any size is searched for a *witness*, one allowed labeling (`region_graphs::witness`). Each district is reduced to what it allows of its seams, by eliminating variables, and these kernels are searched together. That is complete for chains, rings, trees and narrow bands. If the kernels exceed 16 MiB, the search moves over them like a window.
- A labeling job that has no allowed labeling after round 12 takes the witness, and improves on it. The witness depends on the graph alone, so every process finds the same one.
- Marginals are written only if there is a witness. Otherwise the job fails as `infeasible` if that is proven, and as `no_labeling` if it is not.

**What no fix can reach.** Whether forbidden entries allow a labeling is NP-complete, since three labels and "neighbours differ" are graph colouring. So any search must sometimes give up. Every status is then still true: `infeasible` is a proof, `no_labeling` says that there may be one, and neither writes anything.

**The tests.** `test_graph_truth.py`: several districts; too large to search at once; a question that the search cannot settle. `brute_force.rs` holds districts and small windows to enumeration.

**The cost.** A graph on which the search gives up no longer gets marginals, even if it has a labeling. The search reads the whole graph on one thread: for marginals once in round 0, and for labeling twice in each process, if it is needed. Each node reserves about 56 MiB and a byte or two for each variable for it, but marginals no longer reserve up to 300 MiB for each thread. The directive of a labeling has a new field. See also [M39](M39-dead-ends-in-two-dimensions.md) and [M40](M40-the-memory-of-the-search.md).
