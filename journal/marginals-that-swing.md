# Marginals that swing
<!-- Marginals and learning on grids: How tiles keep their momentum without diverging over a flat area -->

**The problem.** Over a flat area with strong edges, [tiled marginals diverged](bugs/NU16-marginals-diverge-in-tiles.md) where the unsplit solver converges. The swing grew for a hundred rounds, until the disagreement was 1.

The models below have three classes. A *sea* has a lead of 0.004 nats for one class in its western third, and for another in its eastern third. *Blank* has evidence only on two sides, *weak* has noise of 0.1 nats, and *noise* has 1.5. Each is named with its side, its tile and its edges' nats. An entry is the rounds to a disagreement of 0.001, or else the last disagreement.

## The cause is the momentum
We had [kept momentum off the seams](making-marginals-converge.md), and believed it safe inside tiles. But a tile that overshoots sends back more than came in, and strong edges carry that across many tiles without loss.

| Model | Momentum 0.85, as it was | 0.85, seams at half stride | 0.5 | None | Restarts by tile | Restarts by multiplier | **Paces** |
|---|---|---|---|---|---|---|---|
| Sea 192, 32, 5 | 1.00 | 0.28 | 46 | 57 | 0.99 | 0.67 | 54 |
| Sea 192, 16, 5 | 0.95 | 51 | 59 | 36 | 1.00 | 0.65 | 103 |
| Sea 128, 16, 20 | 0.89 | 39 | 37 | 25 | 0.52 | 0.28 | 78 |
| Sea with a table 128, 16, 4 | 0.47 | 35 | 26 | 116 | 0.23 | 42 | 101 |
| Blank 128, 16, 5 | 0.69 | 88 | 88 | 91 | 0.74 | 0.028 | 196 |
| Noise 96, 32, 3 | 139 | 218 | 192 | 397 | 139 | 156 | 138 |
| Weak 128, 32, 5 | 137 | 121 | 407 | 0.0016 | 133 | 149 | 90 |
| Weak 192, 64, 3 | 25 | 26 | 0.0023 | 0.0054 | 39 | 31 | 49 |

- **Shorter steps on the seams** only move the limit.
- **Restarts,** which were our first plan, fail. We dropped a tile's speeds, or one multiplier's, when the passes worked against them. Four other such rules also left the first sea at 0.15 to 0.95. The swing is slow, and spans many tiles, so each tile's own moves look like progress.
- **Less momentum for all** is stable, but slows the noisy models, and two weak ones never arrived.

## The choice: the controller sets the pace
A job starts as before. The controller sees the whole bound, and slows every tile down: to a momentum of 0.5, then to none, and then to half strides on the seams. It does so when a round's disagreement is twice the least at that pace and its bound is no new low, when the disagreement is eight times the least, or when momentum has brought no progress in 30 rounds.

Our first rule compared each round with the last one that had been better in either figure. A swing slips through that, since its bound and its disagreement fall at different times. The first sea reached 0.35 before it was slowed, and took 141 rounds.

The weak models' plateau at a low momentum came, we think, from the multipliers' half floats, which swallow small moves. Momentum had made up for that by accident. A state now holds each multiplier's *push*, which includes what rounding took. With it both converge after they have been slowed.

**The price.** One sea slows the hard spots of the whole map too, and a pace is never taken back. A wrong alarm can double a job's rounds, as in the last row. States and borders are as large as they were.

## Region graphs
Their tiles have no momentum, but they swing too. A flat grid of 48 x 48 variables with edges of 5 nats, in tiles of 400, stalled at a disagreement of 0.46 and a bound of 176. With sweeps and seams at half their late steps, it came to 0.007 and 19.4.

So the controller halves both, up to four times, when the greatest disagreement of a span of rounds is above 0.05 and has not fallen by a quarter. We first tried the grids' rule. It misses a swing that keeps its size, and so does a rule on the bound, which creeps down meanwhile. These runs had smaller clusters, to be quick:

| Side, tile's side, nats | As it was | Halving the sweeps | **And the seams** |
|---|---|---|---|
| 40, 10, 10 | 0.99 | 0.002 | 0.002 |
| 24, 12, 20 | 1.00 | 0.001 | 0.002 |
| 32, 16, 3 | 0.64 | 0.002 | 0.003 |
| 40, 20, 8 | 0.97 | 0.080 | 0.005 |

Shorter steps on the seams alone did nothing for the first. Graphs with counting numbers of their own converged in all tiles that we tried.

## What is left
- Tiles with a margin exchange rounded lists. Over a sea their disagreement then wanders between 0.0006 and 0.0025, so the job may end as `stalled`. Its beliefs were within 0.007 of the unsplit ones.
- Strongly coupled graphs still crawl once they have stopped swinging, and end at the round limit.
