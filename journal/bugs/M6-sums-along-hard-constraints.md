# M6. Sums along hard constraints were clamped

**How it showed.** On a chain of variables that must be equal, half believed in the wrong label with certainty. A star got no labeling.

**The cause.** The unit followed the largest single entry, but evidence adds up along forbidden entries, and messages end at 2^48 units.

**The fix.** A graph's header has its `hard_span`: the sum of all factors' ranges, if a region forbids anything. The readers and the solver choose their units so that it stays below 2^47. Marginals were refused if it exceeded 2^35 of the model's own units. Since [M66](M66-a-mask-beside-a-forbidden-pair.md) their answer is checked instead.

**The tests.** `test_graph_truth.py`: whatever its evidence adds up to; no sum outweighs a forbidden entry.

**The cost.** A graph with forbidden entries whose ranges add up to more than 32,768 has a coarser unit than 2^-32. The header, which is in a job's description and in uploads, has a new field.
