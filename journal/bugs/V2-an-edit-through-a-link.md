# V2. An edit of an updated Zarr also changed its kept parent

**Found by** a tester of updates and vector files.

**How it showed.** GDAL wrote some pixels of the current map, and `versions --restore` then brought back the parent with that edit.

**The cause.** An update made hard links of the unchanged chunks, and GDAL writes a chunk in place.

**The fix.** Files in OUT are copied. Only a proof's sections, which no other program opens, are still linked.

**The same for a `.vrt`.** Its versions shared their pieces, so an edit of a piece's own file reached both. An update now copies those too. Read-only pieces would stop neither root nor a store. A spare copy of each piece, made only once, would have left a restore to guess which version an edit was meant for. Neither was built. Versions that an earlier release has updated go on sharing until the next update.

**Test.** `test_an_edit_of_an_updated_map_leaves_its_parent_alone`.

**Cost.** An update of a Zarr on a disk copies all its chunks, as it did in a store, and the two versions take the room of two. So it is with the pieces of a `.vrt`: S3 and Google copy each by one request, and in Azure they pass through the publisher.
