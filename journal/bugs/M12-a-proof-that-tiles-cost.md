# M12. A grid that is proven in one tile can stall in several

**How it shows.** The scene `strait-t64` converges in one tile, after 168 rounds, and stalls at a gap of 10.6% in tiles of 64. Its labels are right, its bound is true, and its status is honest.

**What was tried.** The proof needs one flow through every tile of a wide blank, exact to 0.1%. [The earlier attempts](../gaps-that-do-not-close.md) failed. Better first guesses at the seams, as for [J1](J1-a-trace-along-the-seams.md), did not close this gap, and opened it in three other scenes.
Then each suspect was changed in turn, in a build that was not kept:

| Change | Gap at the end |
|---|---|
| None | 10.6% |
| No tile retires before round 1,000 | 10.2% |
| An area that is about to retire makes up to three more attempts on cells | 8.5% |
| Flows on cells are kept in 15 bits and not 8, and smaller tiles may join an attempt | 10.5% |
| 60 rounds on the coarsest cells and not 11, or 100 rounds with four times the sweeps | 8.9%, 7.6% |
| Each tile takes all of a seam's belief on cells, without momentum, for 280 rounds | 16.2% |
| 200 rounds on each size of cell, with more momentum | 2.9% |

**What that showed.** It is not a matter of patience, of precision or of the number of labels. A blank of 64 x 384 pixels with two labels is a plain chain of six tiles, and after 280 rounds on cells its bound was still 81 for each row, where 95 is right.
Nearly all of that gap lay on and beside one seam, and neither ten times the sweeps nor more momentum removed it. The likely cause is the order of a sweep. It drains a tile's belief towards two opposite corners, so the edges of a seam that are near those fill up, while the others are offered next to nothing.

**What we meant to try next.** A tile should offer its belief to the edges of a seam that still have room, as a maximum flow would. Mirroring the sweeps in every other round might do that. The flow must then also survive the lift to pixels, since from 0.5% even two tiles need 200 rounds.

**The fix** was none of those. [A tree of tiles](../a-tree-of-tiles.md) solves the whole strait on one lattice of cells, so no flow has to settle across seams. That left 0.2%, and the kernel with pixels in its lanes, which does not drain
a tile towards its corners, closed the rest.

**The test.** `test_splitting.py`.
