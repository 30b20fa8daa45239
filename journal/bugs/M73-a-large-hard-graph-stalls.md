# M73. Without weights, `label` stalls on a large graph with both kinds of mask

**This bug is open** for graphs in which some variable has no *free* label: one that is in no forbidden entry.

**How it showed.** The fixer of [M70](M70-masks-in-a-large-hard-graph.md) foresaw it, and another fixer tried it. A chain of 200,000 variables forbids one transition by `-inf`, and masks a label of every seventh variable by -1e9. `label` ended as `stalled` with a gap of 0.0016. So did a chain of 30,000 whose masks have no common measure, which `marginals` refuse, as [the documents](../../docs/region-graphs.md#fixed-point) say.

**The cause.** Evidence adds up along regions that forbid something, so the unit must leave room for the sum of all masks. The bound is raised by one unit a factor, which is then more than the tolerance. The score, the bound and the gap are true, and the job says why it stalled.

**What is fixed.** If every variable has a free label, its neighbours can fall back on theirs, and evidence adds up no further than to them. A graph in chunks is then read again, at a unit that has room for only that. The first chain now converges.

**What was tried for the rest.** A unit of 2^-18 for every such graph. A chain with no free label then converged too. But that unit cuts messages short where many masks conflict.
Two chains of 60,000 equal variables, about half masked each way, converge in 20 and 38 rounds at the coarse unit. At the fine one neither had ended after two minutes on a busy machine, when the trial was stopped. Chains of 30,000 converged at both. So it was not kept: a stall with a good labeling is the lesser harm.
Masks without a common measure also still leave a coarse unit by their size alone. Writing `-inf` for the masks avoids all of it.

**The tests.** In `tests/test_graph_truth.py`, `test_so_does_one_without_weights` shows the fix, and `test_a_labeling_pays_the_fewest_masks_where_many_conflict` guards it. `test_and_one_in_which_no_label_is_free` is expected to fail.

**The cost.** A graph in chunks with forbidden entries and a unit coarser than 2^-24 is read up to twice more when it is submitted for labeling. If it gets a finer unit, its score and bound change in their last digits, and its labels may.
