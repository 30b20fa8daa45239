# H108. One node that lost its mount failed a job on a Zarr

**How it showed.** A tester of the core hid the shared folder from one node of five. The job failed at once and blamed its input, which had not changed.

**The cause.** [A chunk that is gone counts as a change](F1-F2-a-zarr-that-changes.md), and one node's word on a change ends a job. Nothing looked whether the rest of the array was gone too.

**The fix.** A missing chunk is a change only if the array's metadata is still there, and the chunk is still missing after that. Otherwise the node cannot read the input, and the others take its work. The same holds while an array is being opened.

**Test.** `a_raster_that_is_out_of_sight_has_not_changed` in `crates/raster/tests/changes.rs`.

**The cost.** If a whole Zarr is deleted, its job on a cluster pauses, as with any other input, and no longer fails.
