# PB4. A named update gave the figures of no input

**Who found it.** A tester of outputs and updates.

**How it showed.** With `--tile 100`, a changed chunk and `--changed pins`, no tile woke, yet the score rose from 441,886 to 474,219. That was above the bound of the new input too.

**The cause.** An upload kept one offset for each cell, and gave it to the tile that had the cell's first pixel. So with tiles that cut through cells, a proof's ceilings were right only in their sum. To make up for that, every update with such tiles read all of its input, and added each sleeping tile's new ceiling to its old energy, even if its hash differed.

**The fix.** A cell of an upload now has an offset for each tile's part of it, so every ceiling is the tile's own. No ceiling is counted again. A suspect tile wakes if its hash or its ceiling differs, and any other keeps all its terms.

**Test.** `test_where_a_change_is_left_out_the_figures_are_those_of_the_old_input`, and `test_an_upload_leaves_each_tile_its_own_terms`.

**The cost.** An upload has 16 more bytes for each further part of a cell, and none with the usual tiles. A map that an earlier release made of an upload with such tiles is solved again by its first update. The planner still has an update with such tiles read the whole input, which nothing needs any more.
