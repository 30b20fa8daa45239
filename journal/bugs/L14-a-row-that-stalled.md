# A single row with dozens of classes stalled

A tester of clients and numbers saw a third of random rows with 33 classes end as `stalled`, with gaps of up to 26%, although a row is a tree. The flat square of the same report had been mended already.

**Cause.** A block's rest lane takes the best of its labels at every pixel, and pays for no border between them. Under strong edges it beats every true label even if it stands for only two. A stuck visit widened a palette by one size, once, and only in the blocks where the gap showed, while the slack lay in all of them.

**Fix.** Once a tile's gap has stood still for four visits, all its blocks get a lane for every label. Of 300 random rows with 5 to 180 classes 34 stalled before, and of 1,200 none does now. To widen only the flat blocks left one of those stalled. Of 150 strips of 3 to 40 rows, which are no trees, 9 stall where 12 did.

**Tests.** `test_a_single_row_converges_with_any_number_of_classes`.

**Cost.** A stuck tile with many labels takes longer for each round, and such jobs get other bits. Four jobs on the built-in mosaic kept theirs, at tolerances down to 0.
