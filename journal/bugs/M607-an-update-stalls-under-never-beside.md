# M607. An update stalls where a fresh run converges

**Found by** a tester, in 6 of 360 random updates under `never_beside` in tiles of 32. **Kind:** a proof that is missed. The reported gap was true.

**Cause.** In the case that was traced, the labels were as good as a fresh run's, and only the bound fell short. A woken tile calls a neighbour only during a visit, and only across a seam that holds a part of its gap. Tiles whose gap lay inside them retired without a call, and once they had, nothing asked a dormant tile again. A fresh run makes up for such tiles with the slack of all the others.

With faint scores and one tile replaced, it was far more common. These are 61 such updates, all of whose parents and fresh runs converged:

| Option | Stalled | Tiles woken, on average |
|---|---:|---:|
| As it was | 21 | 9.6 |
| A tile in debt calls all its neighbours from its eighth visit, or its fourth | 21, 20 | 10.0, 10.1 |
| Rather than stall, restart with all tiles in reach, if the parent's kept proof is within twice the tolerance | 3 | 14.0 |
| **The same unless the parent had stalled** | 0 | 14.4 |

The first guess, more calls, mended the traced case and broke as many others. The third row failed because a map keeps the bound of its best labeling's own round, which can be far from the best bound of its job.

A restart now also leaves those tiles asleep that take part only for `--min-area`. One of them that woke could have had a small patch reaching into a tile that takes no part.
