# Counting numbers on grids
<!-- Marginals and learning on grids: Which entropy is exact on chains, bounds log Z, and ignores the tiles -->

**The problem.** One family of entropies must be exact on chains, bound log Z on grids, give a gradient that is exact while inference is
unfinished, and not depend on the tiles, or split and unsplit training would have different optima.

## The choice
Each edge gets a counting number r, and each pixel 1 less those of its edges. We ran three values through the plain solver of
`tests/reweighted.py`, against exact marginals: 5 x 12 pixels, 3 labels, scores within 2 nats of 0, Potts, three seeds.

| r | What it is | Mean total variation, edges up to 1 nat | Up to 2 nats | Bound less log Z, nats a pixel, up to 2 nats |
|---|---|---|---|---|
| 1/4 | The largest at which no count is negative, so that the dual is a sum over pixels and edges | 0.059 | 0.149 | 0.256 |
| **1/2** | Tree-reweighted, by rows and columns | 0.024 | 0.080 | 0.107 |
| 1 | Bethe: loopy belief propagation | 0.001 | 0.014 | -0.005 |

(With edges of up to 4 nats the plain solver did not converge within its limit, so there is no such column.)

Bethe's beliefs are far the best, but it is not convex and its value is *below* log Z here. r = 1/4 is what the published block updates
need, and it is twice as far off as r = 1/2. So we took 1/2. Its price is that an inner pixel counts -1: there is no dual of local
terms, only one of whole rows and columns, and those cross seams. [Soft seams](soft-seams.md) is about that.

`--row-share` moves weight from columns to rows. A single row is the end of that same family, with a share of 1, so chains need no
solver of their own.

## What a tile keeps
Sequential tree-reweighted message passing keeps two messages a pixel. But the dual has only one vector a pixel, the multiplier between
its row and its column, and the messages follow from it in one pass. We keep that vector, in 16 bits where the tolerance allows: 360
bytes a pixel at 180 labels, where two messages in `f32` would be 1,440. A round of learning is then three passes instead of two. We
did not build the other: state is what gets snapshotted three times over, and in a profile of learning at 180 labels (an unoptimised build
of the learner, so a low estimate) all of inference was a fifth of the time.
