# M10. A large robust region was another model

**How it showed.** One robust region over 2 variables of 70 labels gave the belief 0.59 for 0.88, with `looseness` 0 and no warning.

**The cause.** A region that is too large to write out was a star whose centre is summed over, so every label that no member has added its own weight.

**The fix.** A region of two variables is a Potts table. One whose cap is no more than its cost is a star whose weights make the sum exact. For the others, the centre's entropy counts in `looseness`, and draws a warning; they stayed inexact until [M16](M16-M33-exact-robust-regions.md), whose exact messages also replace that star. With counting numbers, where it was never estimated, `looseness` is left out.

**The tests.** `test_graph_truth.py`: large robust regions.

**The cost.** The reports in the golden answer of `marginals-graph` change, by this looseness and by M14's disagreement. Its beliefs do not.
