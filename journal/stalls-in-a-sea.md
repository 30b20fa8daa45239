# Stalls in a sea
<!-- Labeling a grid: Why windows of sea stalled under a guide's default settings -->

**The problem.** We had tuned on a smoothing of 2, and a guide's default is 5. One window of the watershed was known to stall under it. That one had been mended in passing, so we labeled 74 others of 1024 and 2048 pixels a side, with 5 and 180 classes.
Seven had not converged after 30 rounds, at gaps of 0.11 to 0.30%. All had sea in them. Two hard scenes with a strait and one with a bay stalled too.

All figures are single runs on seed 1 unless they say otherwise. Rounds and gaps are exact. The machine had a load of 150 to 400, so we give no times.

## How we knew where to look
In a window that stood at 0.20%, the kernel with 32-bit words reached a bound that was better by 48 nats, of a gap of 75, with nearly the same score. So the labels were right, and 16 bits were to blame.
A trace of each visit then showed tiles of one label whose search had closed its gap to 0.02 nats, and whose exact proof then lost 20.

**Rounding down is not fair.** A pixel's best label costs 0 and loses nothing. Every other loses half a unit on average. A label that is seldom the best, and then by much, so gains 0.08 units a pixel on its rival.
That is 20 nats in a tile, and more than the lead of many a sea's winner. A stronger smoothing makes the unit larger. The search had been proving the wrong model.

## Each change by itself
Gaps in round 12 of three windows, or the round in which they converged.

| | Coast | Open sea | Sea with 5 classes |
|---|---|---|---|
| As it was | 0.408% | 0.210% | 0.172% |
| **The tied labels' costs are dithered while the search runs** | 0.373% | 0.103% | 0.161% |
| **Speeds have three more bits in long runs** | 0.402% | 0.198% | 0.146% |
| Both | 0.360% | Round 7 | 0.131% |
| Both, with rounding to the nearest in place of a dither | 0.360% | Round 8 | 0.148% |
| Both, and **a lift keeps its messages** | 0.359% | Round 7 | 0.127%, in a quarter fewer sweeps |

The proof is untouched: costs are rounded down again before its exact pass.
[Finer speeds had been tried before](pixels-in-the-lanes.md), far from convergence, and dropped. Near it they matter: without them nine hard windows took 175 rounds in all and two failed, and with them 127.

Keeping a lift's messages is what mended both straits, from 0.90% and 0.57% to convergence in rounds 8 and 7. A later visit had started from cells again, and thrown away what the lift had found.
Only grids of at most 8 x 8 tiles do it. In a large one most lifts are the last visit, and a terapixel's would have to be stored.

**Cells had the same bias.** The test that we wrote for the dither still failed, since the tree had given the whole area to the loser. It took the tiles 14 more rounds to undo that. Cells now round to odd, and that job ends in round 4.

## The coast
Its gap was in the labels: a bay had the wrong one of three kinds of water, for 170 nats. Blocks that the shore cuts are not flat, so a pixel in them was free only if a rival came within a quarter of an edge.
Noise is more than that. The fringe was held at the label that round 1 had given it, and pulled the bay after it.

| A pixel of the fringe is free within | The coast, by round 9 | A window of the survey with a cloud |
|---|---|---|
| A quarter of an edge, as it was | 0.370% | Round 4 |
| Half an edge | Round 8 | 0.192% |
| Two edges, as inside a flat block | 0.114% | 0.138%, and stalled |

**We nearly shipped the last,** which made all nine windows converge, and found the cloud only while timing. It came out cut in two along a seam; we did not find out why. In a cloud all labels tie, and the nearest of so many rivals is near anyway.
So the leeway is half an edge where fewer than eight tie, and stays a quarter elsewhere.

## What did nothing
| Tried | Result |
|---|---|
| Three times the sweeps, in runs three times as long | 121 rounds for 127, half as many sweeps again, and one window failed |
| Half the step with more momentum; a longer cooling; two fine bits and twice the step | Within 0.01% either way |
| Growing an area into blocks whose best label is not nearly free | Also mends the coast, and is worse in open sea |
| Holding fewer pixels inside flat blocks | The same bits |

## On a fresh seed
We took every window of 1024 x 1024 of the watershed with seed 40961 that is at least three quarters sea, coast or cloud, with 180 classes and a guide's defaults.

| | Before | After |
|---|---|---|
| Of 17 windows, not converged by round 40 | 7 | 0 |
| Rounds in all, and the most | 429, over 40 | 233, 38 |
| Of the 96 small hard scenes with seed 5531, stalled | 7 | 5 |

One window took 13 rounds for 7. No hard scene that had converged now stalls. **The cost** is about 4% of the time of a window with much sea that had converged anyway.

## What is left
`bay-strong-wins-t64` still stalls, at 0.24% for 0.42%, with the right labels. In open sea the flows that cells give the seams are a little off, and tiles then close the rest by turns, a third in each round.
