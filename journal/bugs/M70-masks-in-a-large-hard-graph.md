# M70. Without weights, marginals refused a large graph with both kinds of mask

**How it showed.** The fixer of [M66](M66-a-mask-beside-a-forbidden-pair.md) looked for its siblings. A chain of 30,000 variables forbids one transition by `-inf`, and masks a label of every seventh variable by -1e9, -1e6 or -1e5. `marginals` said that it "cannot be rounded" finely enough.

**The cause.** The reader chose a unit that has room for the sum of all masks, and that was too coarse for the temperature.

**The fix.** Such a graph is read again, at the coarsest unit that is fine enough. The sum then does not fit, so the answer is checked as in M66.

**What stays.** A graph is still refused, with the advice to write `-inf`, if a single mask leaves too coarse a unit and the masks have no common measure.
A labeling job without weights could stall on such a graph, until it got [wider scores](M73-a-large-hard-graph-stalls.md).

**The test.** `test_graph_truth.py`: so do marginals without weights.

**The cost.** Such a graph is read up to three times when it is submitted. It was refused before.
