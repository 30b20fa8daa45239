# M38. Marginals were refused if -1e9 stood for "forbidden"

**How it showed.** Since [M34](M34-rounding-at-any-unit.md), `marginals` refused a graph of more than about a thousand factors at a temperature of 1 if it had -1e9 in a table, or 1e9 as a cost. Since [M20](M19-M20-large-scores-in-a-graph.md), it refused even a graph of whole numbers if 35 such entries met at one variable. Both had got right beliefs before.

**The cause.** The huge entry decides the unit, which was 2^-14, and a thousand errors of that size could add up. The refusal was right about the unit, but the unit need not be so coarse.

**The fix.** Once the huge number exceeds all that the other scores and the entropy can make up for, its size no longer matters: only the labelings with the fewest huge entries have any probability. So a graph that would be refused is read again, with that number lowered to twice the sum of all the rest (`model::graph::Lift`). If huge entries only rule out some labels of single variables, it need exceed only what acts on one variable. The marginals are the same to within exp(-40). If every labeling has some huge entries, the bound on log Z shows how many, and is corrected for them.

A graph is still refused if no such number leaves a unit that is fine enough. That is so if it has them in regions and has several million factors at a temperature of 1. Huge entries of several sizes became [M52](M52-huge-entries-of-several-sizes.md).

**The tests.** `test_graph_truth.py`: a huge number may stand for forbidden; small preferences add up rightly; a hub of whole numbers. Two tests that demanded a refusal now demand the right beliefs.

**The cost.** Such a graph is read up to three times when it is submitted. No other graph is affected. The header has a new field.
