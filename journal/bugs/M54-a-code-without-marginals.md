# M54. An error-correcting code got no marginals

**How it showed.** Since [M17](M17-a-hard-graph-in-parts.md), `marginals` failed as `no_labeling` on 3,000 bits with 1,500 checks of parity, of which 3% were received wrongly. `label` decodes that graph in one round.

**The cause.** The search for an allowed labeling sees only what is forbidden, and backtracking cannot solve that many checks. The scores point the way.

**The fix.** If the search gives up, the same thread runs up to 24 rounds of the labeling job, and stops at the first allowed labeling. That depends on the graph alone.
It is done only if the job fits in 128 MiB. A larger graph of this kind still fails as `no_labeling`, which says that there may be a labeling and how to go on.

**The test.** `test_graph_truth.py`: a code that its scores decode.

**The cost.** A job that fails as `no_labeling` does so later. The marginals of a small graph with forbidden entries may reserve more memory for round 0, up to 128 MiB in all.
