# F39. The index of a killed writer was renamed, and lost its pieces

**How it showed.** The writer of a `.vrt` was killed just after it had moved its index into place. The user renamed that map, and the next writer removed its pieces.

**Cause.** A folder that still had its marker counted as unfinished, unless the index at OUT named it. This was left by [F14](F14-a-renamed-vrt.md).

**Fix.** A writer always leaves a note just before it moves its index. On a disk, a folder with that note and without its staged index has been published.
A store keeps the source of a move, so there the neighbours of OUT that have `.vrt` in their names are read, and the pieces stay if one of them names the folder.

**Test.** `test_the_index_of_a_killed_writer_can_be_renamed` in `tests/maps/test_overtaken_writers.py`.

**Cost.** One more small file for a first map.
