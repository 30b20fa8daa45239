# M71. Learned evidence along hard constraints could give wrong beliefs

**How it showed.** The fixer of [M66](M66-a-mask-beside-a-forbidden-pair.md) found it by reading. In a chain of 400 variables that must be equal, the weights give each half millions of nats a variable for another label. `marginals --weights` exited with 0, and 200 variables believed in the wrong label.

**The cause.** It is [M6](M6-sums-along-hard-constraints.md) under weights. The room for sums was judged by the graph's own scores, without what the weights add to them.

**The fix.** That of M66: the sum is measured on the weighted graph, and the answer is checked if it does not fit. This job now fails, and says why.

**The test.** `test_graph_truth.py`: no belief rests on learned evidence that messages cannot carry.

**The cost.** That of M66. A weighted graph with forbidden entries has no marginals if its best labeling lies more than about 2^27 nats below the sum of every factor's best entry.
