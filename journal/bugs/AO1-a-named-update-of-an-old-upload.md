# AO1. A named update of an old upload had a false bound

**Found by** a tester who attacked the fixes of updates. The fix of PB4 had caused it.

**How it showed.** Wrong answer. 0.6.0 had made a map from an upload with `--tile 100`. An update with `--changed` reported a bound 22,240 below the true score.

**Cause.** By the finder's reading, such a proof's ceilings are right only in their sum. The update gave a woken tile its own, while the others kept their skewed ones.

**Fix.** That of OP5, which followed within the hour: no term of another engine's proof is kept without reading its tile. The finder's test then passed. It needs the program of 0.6.0, so it is not among the project's.
