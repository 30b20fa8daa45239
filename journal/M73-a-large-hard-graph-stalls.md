# M73. Without weights, `label` stalls on a large graph with both kinds of mask

**This bug is open.**

**How it showed.** The fixer of [M70](M70-masks-in-a-large-hard-graph.md) foresaw it, and another fixer tried it. A chain of 200,000 variables forbids one transition by `-inf`, and masks a label of every seventh variable by -1e9. `label` ends as `stalled` with a gap of 0.0016. So does a chain of 30,000 whose masks have no common measure, which `marginals` refuse, as [the documents](../docs/region-graphs.md#fixed-point) say.

**The cause.** Evidence adds up along regions that forbid something, so the unit must leave room for the sum of all masks. The bound is raised by one unit a factor, which is then more than the tolerance. The score, the bound and the gap are true, and the job says why it stalled.

**Why it stays.** A finer unit would cut messages short, and could cost the job its best labeling where many masks conflict. No fix has been tried. Writing `-inf` for the masks avoids it.

**The test.** `test_so_does_one_without_weights` in `tests/test_graph_truth.py` is expected to fail.
