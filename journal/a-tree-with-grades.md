# A tree with grades
<!-- Labeling a grid: How a class's own smoothing reached the fast kernel -->

[Whole tables](whole-tables-on-the-fast-kernel.md) have since replaced this design.

**The problem.** A legend that smooths one class more or less than the others [made a table](rules-as-terms.md) that only the kernel with labels in its lanes took. Such a job cost eleven times the plain one.

| Option | Verdict |
|---|---|
| Any table, with a product for each pair of planes | Not built. It is the square of 40 planes in noise, and the rounding would need a lookup in each lane |
| A length for each label | Not built. It adds a product and two words to every plane. In a class tree the rest would have to lie as near as the thinnest class, which loosens every border |
| **Two lengths for each group** | Chosen. Classes with the same factor are a group, so Potts with factors and a tree with a factor for each group are both trees with a root. The loop over planes does not change |

The groups are found in the table, as the labels with equal rows. The exact pass needs the strengths, and has only their products with the greatest penalty. A fixed-point factor would have lost up to 0.06% of a border, so it divides by a modular inverse.

CPU seconds, one run each under a heavy load:

| | Before | With grades | And rounded alike |
|---|---|---|---|
| The U-Net's logits, with roads at 0.3 | 12.6 | 2.5 | 2.0 |
| The same with factors of 0.3, 1.5 and 3 | 30.0 | 5.5 | 4.8 |
| 180 classes in their tree, one group at 0.4 | 7.3 | 1.3 | 1.2 |

The plain job on those logits took 1.5. At first a message rounded each stem's charge, and a labeling their sum. The search's gap could then never close, and the first job made 66 sweeps where it now makes 14.

**What still takes the other kernel.** A class whose factor differs from its own group's, in a tree, is no such table. Nor is `never_beside`: its table is no metric, since a sliver of a third class is cheaper than the border that it avoids,
and this kernel's flows rely on the triangle inequality. Its 400 nats would also leave an ordinary edge 50 rough units.
