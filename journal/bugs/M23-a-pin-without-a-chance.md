# M23. A pin on a class without a chance shifted the score and the bound

**How it showed.** On any grid, a pin on a class with a very low score gave the right labels and beliefs. But the score, the bound and the bound on log Z were too high, by up to that score for each pin.

**The cause.** The class's score had been clipped, or was raised so that the other classes could lie far enough below it. Nothing counted by how much.

**The fix.** A grid can tell its costs as they were given (`Grid::costs`). In its first round a tile looks those up for the pins that overrule their pixels, and adds the difference to its offset. A class that is ruled out altogether has no score to report, so it counts as its pixel's best.

**The tests.** `test_fractions.py`: a pin on a class without a chance, for four kinds of grid. The fuzzer `test_random_maps.py`.

**The cost.** The parts of a tile that have pins are read once or twice more in its first round.
