# M12. A grid that is proven in one tile can stall in several (open)

**How it shows.** The scene `strait-t64` converges in one tile, and stalls in tiles of 64. Its labels are right, its bound is true, and its status is honest.

**What was tried.** The proof needs one flow through every tile of a wide blank, exact to a few percent. [The earlier attempts](gaps-that-do-not-close.md) failed. Better first guesses at the seams, as for [J1](J1-a-trace-along-the-seams.md), did not close this gap, and opened it in three other scenes.

**The test.** `test_splitting.py`, marked as expected to fail.
