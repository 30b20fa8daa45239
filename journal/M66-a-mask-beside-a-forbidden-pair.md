# M66. With weights, marginals refuse a graph that has both `-inf` in a region and a huge mask

**This is open.** It gives no wrong answer.

**How it showed.** A chain of 10 variables forbids one transition by `-inf`, and rules out two labels by -1e9. `marginals --weights` says that its "scores add up to more than 134217728 along its forbidden entries".
It is solved without the weights, and so it is with `-inf` for those labels.

**The cause,** by reading. Evidence adds up along forbidden entries, and the solver needs room for that sum. A weighted graph takes the sum from the graph as it was given, in which the masks have their full size, although it clamps them.

**What is left to try.** Measure that sum on the weighted graph, after the clamp or the lift.

**The test.** `test_marginals_with_weights_take_a_mask_beside_a_forbidden_pair` in `test_graph_truth.py`, which is expected to fail.
