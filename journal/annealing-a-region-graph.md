# Reaching the LP's bound on a region graph, across tiles
<!-- Region graphs: How to reach the LP's bound across seams -->

**The problem.** The bound must come within 0.2% of the LP's with tiles of 32 variables, on models that we have not seen. Message passing
at temperature 0 can come to rest above it, and tiles that small put a seam beside every few variables.

Rounds below are deterministic. They are from `--tile 32 --tolerance 1e-5` on the 15 competition models and on 18 of our own making
(shaken and joined proteins, pedigrees, noisy-OR networks like Promedas, grids, a colouring), each with its LP solved by HiGHS. The
generators for most of those kinds are now in `tools/uai.py`, with other seeds and sizes.

## The seam
A region belongs to one tile, which has a copy of each foreign variable. Each end of the *link* between a copy and its home writes one
vector, and the link's term of the bound is the maximum of their sum. As on grids, that is true for any two records. Unlike grids, both
ends take half of the link in every round: there is no chessboard on a graph, and halves need no turns. We did not build the variant with turns.

**How much a linked node keeps for its link** mattered far more than expected. We began with the grid's rule, one share for each link as if
it were an edge ahead. That met every bar, and we only noticed in the benchmark that a *star*, a tree, took 300 rounds. The hub's copy has 32
factors and one link, so it told its home a 33rd of what it knew. With `k` shares kept for each one pushed (929aa7a):

| k | Star, rounds | Segmentation21_11 | Attractive 30 x 30 grid | Parcel map in tiles of 256, gap in round 3 |
|---|---|---|---|---|
| one a link | 224 | 60 | 103 | 0.159% |
| 0.5 | 22 | 66 | 103 | 0.070% |
| 1 | 14 | 113 | 105 | 0.035% |
| **3** | 9 | 53 | 190 | 0.024% |

The grid pays for it, but annealing finishes that one anyway. Before this we had blamed the map's slow gap in small tiles on forgotten
messages, and then on palettes.

## Annealing
The judge warms a job that has closed less than a tenth of its gap in 6 rounds, halves the temperature whenever the smooth dual's fall is
small against its height over the bound, and finishes cold. The first version (2eee88d) met all the bars on the 15 models at once, with the
worst bound 0.0007% above the LP's. **It missed them on our own:** 1.0% and 2.7% on two noisy-OR networks, and 0.07% on a pedigree. Unsplit, the
same two came within 0.003%, so the seams were to blame: a link hands over a small part of a tile's belief in a round, and these models need
score to flow along chains through many tiles.

| | Noisy-OR 1 | Noisy-OR 2 (tight) | Pedigree_11 |
|---|---|---|---|
| Plain | 1.03% after 1,049 rounds | 2.67% after 1,122 | 622 rounds |
| Momentum 0.9, begun again at each temperature | 0.006%, 1,204 | converged, 942 | 290 |
| Momentum 0.97, the same | 0.001%, 1,224 | converged, 682 | 290 |
| ... and links with 4 times the counting number | 0.001%, 1,204 | converged, 675 | 262 |
| ... and steps over-relaxed by 1.5 | 0.001%, 1,232 | converged, 677 | 310 |
| **Momentum 0.97, kept through the cooling** (7ee3e13) | 0.001%, 568 | converged, 402 | 258 |

Momentum is Nesterov's, on a tile's messages and multipliers together, once a round. It gives up the promise that the dual never rises, which
costs nothing: any messages give a true bound, and the least is reported. We expected over-relaxation to be the cure, and it did nothing; it is
in 2eee88d as `stride`. We also expected that momentum would have to start again when the temperature changes. Keeping it halves the rounds,
presumably because the optimum moves the same way from one temperature to the next.

## Tightening
Cycles are chosen in two steps, because the seams must be known before the job starts and frustration only shows later. Candidates (triangles
and chordless squares) are fixed from the whole graph's shape; each side becomes a child region, linked between tiles like a variable. A
candidate's own region is added when its sides' beliefs are frustrated by more than the temperature. On the Grids that adds 56 of 81, 81 of 100 and
201 of 361 squares, and closes 100%, 94.8% and 100% of the gap. Grids_11 is a torus, and we suppose that what is left goes round it. The protein
pdb1aho needs 2 cycles. Pedigree_11 gains nothing. Cycles of more than 65,536 entries are never candidates, so a grid of 21 labels gains nothing
either; coarse partitions of the labels would mend that, and are not built.

## Tightening a graph of any size
`--tighten` was refused wherever the worst case of all messages exceeded 512 MiB, which we had thought of as "the largest graphs". A cycle's
sides count with the square of the labels, so it refused a map of 70,000 parcels with 4 labels, and a spin glass of 400 x 400. That limit is there so
that an ordinary job stays cheap, and a user who asks for tightening has chosen otherwise. So now the messages are kept, and admission decides as for
any job. That spin glass (couplings of -10 to 10, 21 tiles) is admitted with 284 MiB, and after 120 rounds has a gap of 20%, against 74% without,
for three times the CPU time. It is also the one way to have the largest graphs annealed, and a job that stalls without says so.
