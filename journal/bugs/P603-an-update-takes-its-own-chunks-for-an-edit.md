# P603: The update of a large Zarr in a store decoded the whole map

**How it showed.** To correct one tile of 41 gigapixels took 849 CPU seconds as a `.zarr`, and 4 as a `.vrt`.

**The cause.** An update [places](../replacing-a-zarr.md) its chunks in OUT, and then checks that nobody has edited its parent. That check knew the log as it was before the placing, so the update's own chunks looked like an edit. It then compared all labels with the proof, twice.

**The fix.** If the listing differs from what was written, the check reads the log's later records, and leaves out the chunks of every writer that they allow to place any. That takes one small read for each such chunk.

**Test.** `test_an_update_that_places_its_chunks_reads_the_others_only_to_copy_them`: an unchanged chunk is read once, where it was read three times. The large case was not timed again.
