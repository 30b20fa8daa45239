# I403. A stopped update of `predict` opened as a whole array

**Found by** a tester of the Python package. Through xarray, Zarr or GDAL, such a store gave a map of which 69% had no data. Its path was refused.

**Cause.** An update removed the stale windows and left the array's metadata. Other readers take a missing chunk for zeros.

**Fix.** The metadata goes first, and comes back when the store is whole, as in a first run.

**Not chosen.** A check in our own readers would miss computed arrays, and every other program.

**Test.** `test_a_stopped_update_is_never_labeled_and_any_later_one_ends_it`.

**Cost.** No program can open the store during an update, and the refusal no longer counts the missing chunks. A reader that opened it earlier still gets zeros.
