# A restored Zarr had emptied chunks

**Who found it.** A tester of publishing.

**How it showed.** On MinIO, a Zarr from which zarr had removed a chunk was restored with exit 0, and nobody could read it.

**The cause.** What stood in for an older version's chunk had the name at which the restored one has none.

**The fix.** The filling of gaps with blank chunks covers arrays of our own encoding, now also those without a fill value. For any other array, whatever lies in a gap is deleted before the map shows. A store that cannot delete safely refuses that before the commit.

**Tests.** `test_a_map_that_was_saved_again_needs_no_flag_and_comes_back_with_its_gaps`.

**The cost.** In such a store the map must be removed before that restore.
