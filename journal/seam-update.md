# The seam update
<!-- Labeling a grid: How two tiles agree, when either may be asleep -->

**The problem.** Two tiles must agree on the multipliers of the edges between them, from two immutable records, while either may
be asleep. How they do it decides how fast belief crosses a seam, and whether the bound can ever be false.

## One writer for each multiplier
The design's prototype kept one vector to a cut edge, which both sides derive and both must account for. A tile that sleeps cannot
account for anything, so we keep two: each end *offers* the edge a vector, and the edge's own term, `min a(x) + w penalty(x, y) + b(y)`,
is part of the bound. The bound then holds for any two records of any two rounds. A seam update is only a choice of where each side
starts its next round from, and a wrong choice can cost tightness but not validity. A sleeping tile costs nothing at all.

## Who gets the edge's belief
All four were built; 468e665 has them side by side.

| | What happens at the start of a round |
|---|---|
| Handshake | Both sides get half, as in MPLP++ and the prototype |
| Chessboard | Black tiles take all and run; white ones wait for the next round |
| **By turns** | As the chessboard, but the tiles that give run as well |
| Phases | For some rounds all belief goes right and down, then back: TRW-S with tiles for pixels |

On the mosaic there is nothing to choose. Rounds to a gap of 0.02% on 512 x 512, one seed:

| Tile, noise | Handshake | Chessboard | By turns |
|---|---|---|---|
| 256, 14 | 3 | 3 | 2 |
| 256, 24 | 2 | 3 | 3 |
| 64, 14 | 4 | 7 | 4 |
| 64, 24 | 5 | 8 | 5 |

Their times were within the noise of a busy host. Blank areas tell them apart. How far the bound is above that of 400 unsplit sweeps,
after 50 rounds with 64-pixel tiles (100 for the chessboard, which is the same work), at 8f1c1f1:

| Scene | Handshake | Chessboard | By turns | Phases of 2 |
|---|---|---|---|---|
| bay-just-wins | 1499 | 786 | 1101 | 1973 |
| bay-loses | 328 | 0 | 0 | 566 |
| strait | 6414 | 2407 | 3884 | 6068 |

The chessboard does most for its work and needs twice the rounds. On a cluster a round has a price of its own, and every round of a
chessboard leaves half the tiles idle. We took **by turns**: the fewest rounds, and the simplest formula, since the taker's multiplier
is just the message of the giver's offer. 9c0582a removed the others. Later the givers learnt to rest where there is unrest, which
brings back the chessboard in just those places (see [blank areas](blank-areas.md)).

## How much a tile offers
**Our worst wrong guess.** We treated a cut edge as TRW-S treats any edge ahead. But our passes are lossless: a forward pass drains
the whole tile to its right and lower sides. With all of that left on the seams, the backward pass had nothing to carry, and no belief ever
went left or up. The mosaic did not show it, since there the caps hold most belief in place. A chain of 5,003 pixels did: an exact bound,
and a labeling 0.9% off. Now half stays on those two sides, and what the backward pass brings stays on the other two.

A second try, offering less on the left and upper sides too, gave bounds below a score, and the judge's assertion stopped the job.
The constants of a backward pass assume that its offers are taken whole. It was never on by default.

## A first guess
Round 0 solves a strip of 16 pixels over each seam, once, and publishes its middle edges as an offer. With it an ordinary job ends in
round 1, so the model is read about 1.1 times and no tile needs to keep anything. Both sides could have solved the strip for themselves
without a round 0, at twice the cost.

## Limiting an offer
Admission needs a bound on a border's bytes, so we first let an offer in a huge model set at most 24 labels apart. Nothing under 19
megapixels used the limit, so no test met it. On 16 machines the 16000 x 16000 mosaic then missed the tolerance in round 1 (0.114%), its
bound never improved again, and it took 12 rounds. With the limit forced on at 2048 x 2048 the gap after round 1 was 0.105% with 24 labels,
0.080% with 64 and 0.069% with none: a few offers in hot spots are wide, and they matter. The limit is now on a side's total.
