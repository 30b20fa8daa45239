# M21. Learned penalties made edges too weak

**How it showed.** With weights from `--learn-penalty`, the edges of one row were about 5% too weak, and a belief was off by 0.037.

**The cause.** An edge's cost is the product of a strength and a penalty. Both were rounded down, and they shared about 1,800 steps, because edges had the unit of the 16-bit scores.

**The fix.** Edges have [a finer unit than scores](M15-the-gap-of-a-raster.md) in both solvers. A strength and a penalty now share 2^27 units, and a labeling's gap allows for what is lost of each.

**The tests.** `test_fractions.py`: the marginals of learned weights. The fuzzer `test_random_maps.py`.

**The cost.** That of M15. With a table, rounding takes up about twice as much of the gap as without one.
