# M29. The cheap borders of a learned table can take the whole tolerance (open)

**How it shows.** A map whose only cost is a border between two classes with a penalty of 0.06, in a table whose largest is 1.2, ends as `stalled` with a gap of 0.4% and a hint. The bound and the gap are true.
Before [M15](M15-the-gap-of-a-raster.md) it was said to have converged, but only because the table's rounding was not counted. Eight maps with tables that were learned from real scenes all converge.

**The cause.** An edge's cost is the product of a strength and a penalty, which [share 27 bits](M21-learned-penalties.md) so that a message fits into 32. Each has even steps, so a small one loses a large part of itself.

**What would fix it.** [The curve](M27-rounding-took-the-whole-tolerance.md) of the scores does not carry over, since the kernels multiply a strength by whole rows of the table.
Either they must scale that product down, or `learn` must write strengths and penalties that need no rounding, which would not help weights that exist. Neither has been tried.

**The test.** `test_fractions.py`: a border that a learned table makes cheap, which is expected to fail.
