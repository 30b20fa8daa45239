# The filter reached further than an update looked

A tester of learning and the numbers replaced one file of a mosaic in which a flat lake crossed into the next file. With `--filter`, the update reported a score above the bound of a fresh run. Under weights from `learn --scores` it was refused, because the input seemed to have changed where no file had.

**Cause.** An update read again only the tiles within 256 pixels of a changed file. The filter solves blocks of 256 with a margin of 64, so it carries a change up to 319 pixels, and the windows of weights add up to 40.

**Fix.** The reach is now computed from the filter's own constants and the weights' own margin. The files around a window were already pinned to 512 pixels, which is enough.

**Tests.** `tests/maps/test_reach_of_the_filter.py`.

**Cost.** An update under the filter may read one more ring of tiles.
