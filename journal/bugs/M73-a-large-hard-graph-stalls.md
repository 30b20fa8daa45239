# M73. Without weights, `label` stalls on a large graph with both kinds of mask

**How it showed.** The fixer of [M70](M70-masks-in-a-large-hard-graph.md) foresaw it, and another fixer tried it. A chain of 200,000 variables forbids one transition by `-inf`, and masks a label of every seventh variable by -1e9. `label` ended as `stalled` with a gap of 0.0016. So did a chain of 30,000 whose masks have no common measure, which `marginals` refuse, as [the documents](../../docs/region-graphs.md#fixed-point) say.

**The cause.** Evidence adds up along regions that forbid something, so the unit must leave room for the sum of all masks. The bound is raised by one unit a factor, which is then more than the tolerance. The score, the bound and the gap are true, and the job says why it stalled.

**The fix.** The labeling solver is compiled twice from one source, with scores of 64 and of 128 bits (`region-graphs/src/wide`). A graph for labeling always keeps a unit of 2^-24 or finer, and takes the wide solver if its entries or their sums do not fit the narrow one.
Nothing is then cut short, and masks need no common measure. If they have one they are still replaced by smaller ones. I had deleted that, and a chain whose other scores are about 1e-5 then stalled, since it needs all 32 bits.

| What else was tried | Why it lost |
|---|---|
| A finer unit if every variable has a *free* label, one in no forbidden entry, since evidence then cannot add up far | It was the fix of 0.3.0, and left all other graphs stalling. It is deleted |
| A unit of 2^-18 for every such graph | It cuts messages short where many masks conflict. Two chains of 60,000 equal variables, about half masked each way, converge in 20 and 38 rounds at the coarse unit. At the fine one neither had ended after two minutes |
| 128 bits for every graph | Not built. Ordinary graphs would have twice the state and lose their vector instructions |
| A solver that is generic over its score | Not built. Every type and function of eleven modules would gain a parameter, for the same machine code |

Marginals and weights still count in 64 bits.

**The tests.** In `tests/test_graph_truth.py`: `test_a_large_graph_with_masks_and_no_free_label_converges`, with masks that are alike and unlike, `test_so_does_one_without_weights`, and `test_a_labeling_pays_the_fewest_masks_where_many_conflict`.
