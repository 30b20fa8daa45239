# CL5 and US18. Zones in another CRS shared some pixels, and lost others

**Found by** a tester of the clients, and by a tester who worked as a user.

**How it showed.** Boxes in degrees tiled a map in UTM, in rows with different numbers of boxes. Their areas added up to 16,000,007 of 16,000,000 pixels. Another layer left 13 pixels in no zone, and as an area of interest it left 13 pinholes.

**Cause.** An edge is followed to within 0.01 pixel, by vertices that depend on its ends. Where one neighbour had a vertex that the other lacked, their images differed by a sliver. There was a second cause, which neither report had: the pitch of the even vertices depended on the length of the whole ring, so a large polygon and a small one could split the very same edge differently.

**Fix.** `_edges.py` first gives each edge of a polygon the vertices of all others that lie on it, to within 0.001 pixel and a centimetre. The even vertices then depend on the edge alone, and not even on its direction. Zones, sheets, areas of interest, pins and annotations all take this way.

**A wrong guess.** At first there was no limit in metres. On a map of the world, an edge along the date line then took vertices from the other side of it, and three tests of rare CRSs failed.

A smaller error would only have made the slivers rarer. To test centres in the file's own CRS would have been exact, but needs a second rasteriser beside GDAL's and the engine's.

**What is left.** A polygon that the grid's CRS tears in two goes by way of degrees, so its border with a neighbour that is not torn is still only true to 0.01 pixel.

**Test.** `test_neighbours_in_another_crs_need_not_share_their_vertices`.

**Cost.** To reproject a million vertices takes 4.5 s of a core where it took 0.8 s, in two runs each on a busy machine. A pixel whose centre is within 0.01 pixel of a reprojected edge may change sides.
