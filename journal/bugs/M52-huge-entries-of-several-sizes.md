# M52. Marginals were refused if huge entries had several sizes

**How it showed.** Since [M34](M34-rounding-at-any-unit.md), `marginals` refused a graph of over a thousand factors that had both -1e8 and -1e9, or -2e9 where two masks had been added, or +1e9 as evidence.

**The cause.** [M38](M38-a-huge-number-for-forbidden.md) replaces one huge number by a smaller one, and knew only the greatest.

**The fix.** It now looks for a common measure: the greatest entry, a half, a third or a quarter of it, or a power of ten. Each entry's multiple of that measure, of either sign, becomes the same multiple of a smaller number.
If huge entries only rule out some labels of single variables, they are raised to a floor, whatever their sizes. The margin now also allows for counting numbers.

A graph is still refused, with the advice to write `-inf`, if neither leaves a unit that is fine enough. That is so if its regions have huge entries without such a measure, or with a small one.

**The tests.** `test_random_fractions.py`: long chains with huge entries. `test_graph_truth.py`: small preferences; the branches of a tree. Two graphs whose refusal was demanded must now get the right beliefs, and the refusal is demanded of the same graphs with an odd constant added to one variable.

**The cost.** None for other graphs. The header's field for this has another form.
