# NU16. Marginals diverged in tiles

**Found by** a tester of numbers. The false convergence of graphs turned up while we checked them for the same fault.

**How it showed.** A sea of 192 x 192 pixels in tiles of 32 ended as `stalled` at a disagreement of 1, and wrote that round. The unsplit solver converges in 16 rounds. With the default tile it took 1,600 x 1,600 pixels. Flat region graphs swung for ever too. One of 12 x 12 variables in two tiles even ended as `converged`, with a belief of 1 where the truth is 0.48.

**The causes.**
1. On grids, momentum inside the tiles amplifies what crosses the seams, and nothing damped it. On graphs, the late steps were still too long for strong couplings.
2. The last round with beliefs was the result, however poor it was.
3. A graph's bound counted as at rest whenever it did not fall, even if it rose. Tiles that have all swung to one label agree perfectly.

**The fixes.** The controller [slows the tiles down when they swing](../marginals-that-swing.md). A round whose disagreement is over twice the least, and whose bound is no new low, is not the result. The last other round with beliefs is, and `done` has its disagreement and its digest. A tiled graph has not converged while its bound rises, or lies well above its least.

**The tests.** `tests/test_flat_marginals.py`, and `a_last_round_that_is_far_worse_than_an_earlier_one_is_not_the_result` in both policies.

**What it cost.** The bits of grids' marginals have changed. Jobs that never swing take the rounds that they took, unless a false alarm slows them: one of thirteen models went from 25 rounds to 49. A grid keeps beliefs only in a few rounds, so it can fall back only on those.
