# The order of files on several grids
<!-- Data in and out: Which file lies on top where a mosaic's files have several grids? -->

**The problem.** The files of one grid were one layer, which took the place of its last file. So a far file decided what lay on top, and a window that left it out gave another map ([RD3](bugs/RD3-a-window-turned-the-order.md)). The options were weighed on paper, and only the last was built.

| Option | Order at each pixel | Seams between the files of one grid | Why not |
|---|---|---|---|
| Decide the layers before a window leaves items out | The same in every window, but January stays over June | None | A window must open every file, or believe every item |
| A layer for each file | Right | At every border | It takes a lattice for each file, and 4,096 are the most |
| A file joins the top layer of its grid, unless it overlaps a file above that | Right | One interleaved pair on a zone's border scatters all later files of the zone over new layers | Seams appear far from any overlap |
| A file's level is one above the files of other grids that it covers | Right | Even two zones that follow one another are split along their border | It is worse than before in the commonest case |
| A rank for each pixel | Right | None | Every way to read a mosaic would have to say which file gave each pixel, and the ranks would enter each file's stamp for updates |
| **Layers in a partial order** | Right | Only where files of two grids alternate on the same ground | |

**The design.** The files are taken from the lowest up. Each joins the first layer of its grid that need not lie under any file which it covers, and otherwise begins a new one. The layers of the files that it covers must from then on lie under its own. At the end the layers are sorted by that order, and where it is silent, by their last files. So a mosaic whose old order was right keeps its layers, and their numbers in an update's stamps.

Files of one grid overlap by their rows and columns. Others overlap by the boxes of the map's pixels in which they may show. A box that is too large costs at most a layer. If each grid's files follow one another, no box is computed.

**What is left.** Where a grid has several layers, the pixels within one source pixel of a border between two of them are interpolated from one side only. Which files share a layer there can depend on files that a window leaves out. Only the rank for each pixel would end that.
