# M21, M22. What 16 bits cannot hold (open)

**M21.** With a learned table of penalties, an edge's cost is the product of two whole numbers, a strength and a penalty, which share about 1,800 steps. Since [M2](M1-M2-rounding-a-float-grid.md) both are rounded down, so that the bound is true. On one row that made the edges about 5% too weak, and a belief was off by 0.037. Steps cannot be much finer while scores have 16 bits, so a fix needs edges with a finer unit than the scores, in both solvers.

**M22.** A pixel without data has one class at 0 and the others 32,768 steps below. Above a temperature of about 3,000 that no longer rules them out, and they add to the bound on log Z, which stays true. A fix needs the solver to know of holes.

Both have a test in `test_fractions.py` that is expected to fail.
