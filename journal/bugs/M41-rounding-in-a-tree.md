# M41. Rounding added up over the branches of a tree

**How it showed.** In a binary tree of 8,191 variables that hardly prefer a label, with couplings of 3 temperatures and -1e9 for a third label, the root's belief was off by 0.37, and the job `converged`.

**The cause.** [M34](M34-rounding-at-any-unit.md) estimates how many rounded factors act on one belief, but did so as if the graph were a chain. In a tree the paths multiply faster than their influence fades.

**The fix.** The estimate counts the branching, by Dobrushin's condition. A graph that fails it gets [a finer unit](M38-a-huge-number-for-forbidden.md) if there is one, and is otherwise refused.

**The test.** `test_graph_truth.py`: the branches of a tree.

**The cost.** Most graphs with moderate couplings now need as many units in their temperature as those with strong ones did, which is 16 for each factor and at most a million. At the usual unit that is a temperature of 0.00025.
