# V2. An edit of an updated Zarr also changed its kept parent

**Found by** a tester of updates and vector files.

**How it showed.** GDAL wrote some pixels of the current map, and `versions --restore` then brought back the parent with that edit.

**The cause.** An update made hard links of the unchanged chunks, and GDAL writes a chunk in place.

**The fix.** Files in OUT are copied. Only a proof's sections, which no other program opens, are still linked.

**Still open.** The versions of a `.vrt` share their pieces, so an edit of a piece's own file reaches both. To copy them would take away the one format whose update does not grow with the map. The test's case for it is expected to fail.

**Test.** `test_an_edit_of_an_updated_map_leaves_its_parent_alone`.

**Cost.** An update of a Zarr on a disk copies all its chunks, as it did in a store, and the two versions take the room of two.
