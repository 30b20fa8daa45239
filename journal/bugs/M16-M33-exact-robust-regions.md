# M16, M33. Exact marginals of large robust regions

**How it showed.** A robust region of three or more variables, with a cap above its cost and more than 4,096 entries, had inexact marginals even on a tree (M16). So had two such regions that share a variable, whatever their caps, and a large Potts or robust region on a loop of a graph whose junction tree is small (M33).

**The cause.** Such a region was a star whose centre is summed over, which is another model. A star also eliminates every one of its members, so two stars split the weight of a variable that they share. And no region above 4,096 entries was ever written out, whatever the budget.

**The fix.** A region is now one factor with exact messages (`factor_graph::robust`), by one of three dynamic programs.

- If the cap is reached once half of the members stray, at most one label earns anything, and a tree of counts gives all messages in members x strays x labels steps. That covers the built-in `regions:`, every region of three variables or two labels, and the robust P^n model as Kohli, Ladický and Torr define it.
- Any other region goes over subsets of its members if they are few, or over histograms if its labels are few.

The factor eliminates all its members but the last, with one weight, the least of their shares. What that leaves of a share goes to the member's own entropy, so the bound holds, and on a tree nothing is left. The order of elimination now finds the leaves of regions with more than 25 members. A lone tile writes out regions of any size if that makes it exact. Marginals with counting numbers use the same factor. Learning keeps the star, in which the common label is a latent variable of its objective.

**What no fix can reach.** Take n members with n labels and no cap. Z is then a polynomial in exp(-cost), and its last coefficient is the sum over the labelings in which all labels differ, which is the permanent of the members' weights. Exact values at n costs would give it by interpolation, and the permanent is #P-hard (Valiant 1979). So a region with many members, many labels and a cap that half of its members do not reach is still a star, with a true bound and a warning. That rest of M16 keeps its test that is expected to fail.

**The tests.** `test_graph_truth.py`: a large robust region; regions that share a variable; a hundred members; a small junction tree; counting numbers. `robust_beliefs_are_those_of_the_table` compares all three programs with enumeration.

**The cost.** The golden answer of `marginals-graph` changes, since its robust regions now count in full. Ten rounds of `regions:3000` took 11.3 s for 10.0 s. Regions that need subsets or histograms can cost a district several seconds a round. A thread may need 12 MiB more.
