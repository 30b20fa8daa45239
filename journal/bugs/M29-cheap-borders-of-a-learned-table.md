# M29. The cheap borders of a learned table can take the whole tolerance (open)

**How it shows.** A map whose only cost is a border between two classes with a penalty of 0.06, in a table whose largest is 1.2, ends as `stalled` with a gap of 0.4% and a hint. The bound and the gap are true.
Before [M15](M15-the-gap-of-a-raster.md) it was said to have converged, but only because the table's rounding was not counted. Eight maps with tables that were learned from real scenes all converge.

**The cause.** An edge's cost is the product of a strength and a penalty, which [share 27 bits](M21-learned-penalties.md) so that a message fits into 32. Each has even steps, so a small one loses a large part of itself.

**What is fixed.** The bits were always shared half and half. Now a labeling gives the table more of them if its cheapest border needs them, as long as every strength keeps 2,048 units. That map converges, with a gap of 0.09%.

**What is open.** An edge loses up to a unit of each factor, so no sharing helps once its cost is below about a thirtieth of the greatest. A border of 0.006 still stalls.

**What else was tried.** For three sets of weights that were learned from synthetic scenes, 30,000 other factors between strengths and penalties were searched for one that happens to round all of them well.
The worst loss fell by a factor of only 2 to 3, since there are 16 strengths, and those weights lose under 0.05% anyway. `learn` cannot write strengths that need no rounding, since each is a mixture of its weights.
What is left is to scale the product down in every kernel, which needs 64 bits there and breaks the shortcut for tables that are trees.

**The test.** `test_fractions.py`: a border that a learned table makes cheap. Its second case is expected to fail.

**The cost.** Under such a table, rounding takes up to 0.05% of the gap for each strength, where it took about 0.01%. Labels under a learned table may differ a little.
