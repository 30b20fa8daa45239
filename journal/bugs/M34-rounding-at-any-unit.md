# M34. A graph's gap and beliefs ignored rounding at a fine unit

**How it showed.** Attacking [M19](M19-M20-large-scores-in-a-graph.md) found four ways around its fix.

- With an outlier of -1e7 beside scores of 1e-6, or with scores of 1e-10 and no outlier, `label` converged with a gap below its true one, and `marginals` took a temperature of about one unit.
- 3,000 variables that move as one added up their rounding errors, so a temperature of far more than 64 units was still too low.
- One unit was counted for each region, but a robust region rounds its cost once for each stray, and a UAI file's merged factors are each rounded.
- Learned weights rounded a graph's scores towards 0, so its bound could be too low by a millionth for each factor.

**The cause.** The fix applied only to units coarser than 2^-20, but what is coarse depends on the model's own scale.

**The fix.** The readers count the values that are rounded in one labeling's score, which is none if the unit holds them all. At any unit, the reported bound is raised by that many units, and the gap follows from it by the usual formula. The bound need not exceed the ceiling if every factor's best entry leads by a unit, so a model whose factors all have their way still has a gap of 0. A temperature needs 16 units for each rounded factor that can act on one belief, which is estimated from the greatest degree and the strongest coupling. Weights round scores up and costs down.

**The tests.** `test_graph_truth.py`: a fine unit; rounding does not add up. `test_random_fractions.py` has a new fuzzer of extreme graphs, which checks the gap at scales from 1e-10 to 1e6.

**The cost.** A graph whose fractions were rounded ends as `stalled` with `--tolerance 0`, at a gap of about 1e-9, and its bound is higher by 2.3e-7 for a thousand factors. The refusal of graphs that have -1e9 for "forbidden" became [M38](M38-a-huge-number-for-forbidden.md).
