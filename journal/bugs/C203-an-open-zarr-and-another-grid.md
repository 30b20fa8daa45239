# C203: An open reader of a Zarr on a disk got a corner of the new map

**Who found it.** A tester who recorded clients under faults.

**How it showed.** Jobs of two sizes published to one `.zarr`. A reader got the corner of the larger map under the old shape and coordinates, and no error.

**The cause.** The folders were exchanged, and the new chunks had the names of the old.

**The fix.** [A map of another meaning gets the other names](../replacing-a-zarr.md).

**Test.** `test_a_reader_that_has_a_map_on_a_disk_open_gets_no_pixels_of_another_meaning`.

**The cost.** From then on the map has a small file beside each chunk.
