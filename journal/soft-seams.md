# Soft seams
<!-- Marginals and learning on grids: How 180 dense numbers cross a seam in 120 bytes -->

**The problem.** The tree-reweighted bound is a sum over whole rows and columns, and a tile sees only a piece of each. It must still
give its part of a true bound in every round, from borders that are a round old and at most 120 bytes for 180 dense numbers.

## A bound from stale messages
We worked three ways through on paper, and built the last.

| | Why not |
|---|---|
| Cut each chain by Cauchy-Schwarz, with a multiplier that both sides derive | Smooth and jointly convex, but a piece's term is an operator norm, which takes an inner iteration. And averaging makes evidence diffuse: K tiles of a chain would need about K^2 rounds |
| Count more entropy at the seams, so that the pieces come apart | The problem would depend on the tiles |
| **Plain messages, and the sender pays for their error** | |

The sender knows both what its neighbour has used and what it should have. The greatest ratio of the two messages bounds the error of
everything downstream, so the sender adds its logarithm to its own part. The receiver needs no correction, the tally is a plain sum,
and staleness, damping and quantisation are all one error.

A greatest ratio is not smooth, so a tile reports two numbers. The *dual* has the mean ratio instead, and its derivatives are exactly the
beliefs. The *slack* is the rest, and the allowance for rounding. So a learner's gradient is exact for the dual, and the bound is the dual
plus a term that vanishes as the seams agree, apart from rounding.

The slack's weakness is that it heeds labels that nobody believes in. A cold 128 x 128 model whose beliefs agreed to 6e-14 after five
rounds had bounds 21 nats apart (in 8 million) under different schedules, because those labels' multipliers were still drifting. Since cda2dfa a tile whose
beliefs agree stops balancing and only relays, which also lets it sleep. Some is left: a 6 x 6 model at T = 1 in tiles of 2 ends at
484.3, where the unsplit bound is 483.0.

## The bytes
Truncating to the likeliest labels would have put a floor under the disagreement and made chains inexact. Instead both tiles hold the
published numbers, and a border is a *change* to them, in the finest power-of-two step that fits a budget. What it leaves out is sent
later. The numbers are `ln(1 + h / knee)`, so labels too unlikely to move a message are exactly 0 and cost nothing.

Rounds to converge, and bytes a cut edge a round, on 128 x 128 pixels of the mosaic in four tiles, at 2d4e8dd with `BORDER_BYTES` changed:

| Budget for both ends | T = 50 | T = 150 | T = 1, noise 24 | T = 50, tolerance 1e-6 |
|---|---|---|---|---|
| 32 | 29 rounds, 10 bytes | 40, 12 | 510, 6 | 200, 3 |
| **112** | 29, 20 | 11, 61 | 502, 7 | 188, 14 |
| None | 29, 21 | 10, 174 | 503, 7 | 189, 18 |

The final bounds agree to 0.01 nats. Warm models are the dense ones, and there the budget costs one round.

The price of changes is that each must be read exactly once. Records make that so: a border is part of one, and an empty one means no
change. A tile that has sent something runs once more, since its part of the bound referred to the old numbers.

Our first test of the 120 bytes failed at `--max-rounds 1`, with 158: round 0 sends too, and is not reported. Now the last round, whose
borders nobody would read, sends nothing.
