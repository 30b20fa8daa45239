# W14. Ties across districts leave a poorer labeling

**Who found it.** A reader who compared the promises with the manual. A tester then showed it on the program.

**How it shows.** A chain of 1,200 variables has two labels, no scores, and a cost of 1 for equal neighbours. In one tile it converges at 0. In tiles of 2 it stalls at -3, with the true bound of 0. At the default `--tile`, such a chain of 20,000 gets its optimum. So did three chains with forbidden entries at both settings, though one in tiles of 2 had no proof after 300 rounds.

**The cause.** Probably that each district breaks its ties by itself. This was not checked in the code.

**Open.** No fix was tried.

**The test,** which is expected to fail: `test_a_chain_of_ties_gets_its_optimum_in_several_districts`.
