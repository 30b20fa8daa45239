# An open reader of a Zarr in a store got nodata

**Who found it.** A tester of publishing.

**How it showed.** A reader that had opened the map before it was replaced got nodata everywhere, and no error.

**The cause.** The old chunks were deleted, and Zarr takes a missing chunk for fill.

**The fix.** An old chunk now gives way to a short tombstone that no codec decodes. A map on another grid takes the other separator too, so its chunks never have the old names.

| Option | Why it lost |
|---|---|
| Leave the old chunks until the next version | It takes the room of three maps, and the next version is written over them, so a reader gets a silent mixture |
| Empty them | The tester had seen GDAL read empty chunks on MinIO as nodata |
| Refuse to replace a Zarr in a store | It would end nightly runs and updates there |

None of these was built. Zarr has only two sets of names, so a reader that stays open across two replacements gets the newest labels under its old attributes. [A disk now does the same as a store](../replacing-a-zarr.md) if the classes or the grid change. That page also says why the rest stays open.

**Tests.** `test_a_reader_that_has_the_old_map_open_gets_an_error_and_no_nodata` and `test_tombstones_are_no_edits_where_tags_are_no_digests`.

**The cost.** A replaced Zarr has twice the objects, and each placed chunk takes one more request. Where ETags are no digests, each tombstone is read to recognise it.
