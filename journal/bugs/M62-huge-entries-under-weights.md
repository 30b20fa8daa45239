# M62. With weights, a graph's huge entries were clamped

**How it showed.** With `--weights`, a graph that gave evidence by a score of 1e9 `converged` with a bound of 8,388,609, far below its own labeling's score. Where huge negative entries could not all be avoided, -2e9 and -1e9 counted the same, so the labels, the score and the beliefs could be wrong, with a gap of 0.

**The cause.** Weighted scores have a fixed unit of 2^-20, and were clamped to 2^23 nats. Such a graph was never [lifted](M52-huge-entries-of-several-sizes.md).

**The fix.** If a graph's entries times their strengths may reach the clamp, the weighted graph is measured when the job is submitted.

- If huge entries only rule out some labels of single variables, and no region forbids anything, the clamp changes nothing, and stays.
- Otherwise the weighted entries are lifted, and the reports undo that as they do for any graph.
- If no lift brings them within the clamp, the job was refused with the advice to write `-inf`. [M65](M65-masks-under-learned-strengths.md) narrows that.

**The tests.** `test_graph_truth.py`: weights keep a graph's huge entries; or they refuse those that they cannot keep.

**The cost.** Such a graph is read up to three more times when it is submitted. `learn` still clamps the entries that it learns beside.
