# T705: the checker drops a table's fractions

**Found by** random tables of penalties, of which three had the factor 0.3.

`check.Grid` cast `penalty.npy` to whole numbers, though the engine took fractions there. So it checked another model, and rejected all three jobs. The engine was right: NumPy's score of each labeling lay between the reported score and the bound.

**The fix.** The score uses the table as it is. We expected that the certificate would need the engine's own scaling of the table, but it does not: the checker rounds each edge's whole cost down in the certificate's units, which loses less than any scaling of the engine's.

Half of the new test's tables then failed on the gap. If the least penalty is above 0 and is rounded, the engine's ceiling lies a little above the true one. The reported score is lower by far more, so for such a table the checker demands a gap between those of the true and of the reported score.

**Tests.** `tests/test_checking_fractions.py`.
