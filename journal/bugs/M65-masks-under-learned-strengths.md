# M65. With weights, a graph whose tables have masks was refused

**How it showed.** Since [M62](M62-huge-entries-under-weights.md), `label --weights` and `marginals --weights` refused a chain of 100 variables whose table forbids one transition by -1e9. Before, it got the right answer. So it did a graph that ties some pairs by a cost of 1e9, and `learn --validate` exited with 2 on such held-out graphs.

**The cause.** M62 demanded a common measure of the weighted huge entries. Learned strengths differ from region to region, so there is hardly ever one. Large graphs had no lift either.

**The fix.** Where there is no lift, huge losses are clamped as they were before M62, and the answer is checked. The clamp only raises scores, so every bound is true. A labeling that pays a clamped entry is about 2^23 below the ceiling, so any labeling above that has its true score. A lower one counts as forbidden.
If the bound itself falls that low, the job ends with `no_labeling`, says why, and writes nothing. Marginals do the same, with a margin for the entropy. A graph in which some factor's best entry is huge is still refused, unless it has a lift.

**The tests.** `test_graph_truth.py`: learned strengths may multiply masks; but no answer rests on masks that cannot be avoided. The graph of M62's test of the refusal now exits with 1 in place of 2, and two more graphs there must still exit with 2.

**The cost.** Such a graph is read once more when it is submitted. The check cannot tell one clamped entry from 2^23 nats of ordinary losses. So masks in the regions of a weighted graph with many millions of variables must be written as `-inf`, and the job says so. Masks of single labels may have any size in any graph.
