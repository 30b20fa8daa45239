# M66. With weights, marginals refused a graph that has both `-inf` in a region and a huge mask

**How it showed.** A reviewer of the fix for M65 found it. A chain of 10 variables forbids one transition by `-inf`, and rules out two labels by -1e9. `marginals --weights` said that its "scores add up to more than 134217728 along its forbidden entries".
It was solved without the weights, and so it was with `-inf` for those labels.

**The cause.** Evidence adds up along forbidden entries, and the solver demanded room for the sum of all factors' ranges. A weighted graph took that sum from the graph as it was given, in which the masks have their full size.
To measure it after the clamp is not enough, since 17 clamped masks exceed the room too.

**The fix.** The sum is measured on the weighted graph. If it does not fit, the job runs all the same, and its answer is checked.
A message that is cut short leaves a true bound. It changes a belief only if as much evidence stands against it, and then it lowers the dual by its whole range. So the answer stands if the dual is within half of that range of the sum of every factor's best entry and the entropy.
Otherwise the job ends as `no_labeling`, says why, and writes nothing. This is a proof for trees. On a graph with loops the beliefs are approximate anyway, and the bound is true in either case.

**The tests.** `test_graph_truth.py`: marginals with weights take a mask beside a forbidden pair, and any number of them. `test_random_fractions.py`: weighted chains with both kinds of mask.

**The cost.** For marginals, a weighted graph with forbidden entries is read once more when it is submitted. A graph whose sums are really too large now fails with exit code 1 after a round or more, where it was refused with 2.
The partial sums of a graph's marginals have a new field, and so has a graph's description. Both belong to the engine, whose fingerprint changes with them.
