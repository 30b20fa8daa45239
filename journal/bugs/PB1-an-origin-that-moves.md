# PB1. An update of a box kept a withdrawn flight

**Who found it.** A tester of outputs and updates.

**How it showed.** A mosaic was labeled with `--bbox`. One flight was removed, and another added to the west of the box. The update reported `converged`, and 24,576 pixels without data kept their labels.

**The cause.** The proof had the files' versions in the rows and columns of the input, and did not say where the map began in those. The update moved both the old and the new versions by the new corner, and so looked for the withdrawn flight in the wrong place.

**The fix.** The reader gives a *placement* beside the files' versions, which every update compares, also under `--changed`. It has one stamp over all pixels for the ground from which rows and columns are counted. So two sets of versions decide only if they are counted from the same corner. The first update of an older map [reads every tile](OP5-the-marks-of-another-engine.md), which mends a map that has this fault.

**Test.** `tests/test_random_surveys.py`, whose chains all move the origin. It fails on 0.6.0.

**The cost.** Once the origin has moved, an update reads all of its input. It solves only what differs.
