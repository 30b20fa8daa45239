# A new Zarr in a store had the old one's mask

**Who found it.** A tester of publishing.

**How it showed.** GDAL hid the pixels of `map.zarr.msk` in the next map too.

**The cause.** For a Zarr, the store was asked only for what lies under OUT, and not beside it.

**The fix.** Its sidecars are now found, kept and removed like those of a `.tif`. Sidecars within the group go before the new map shows. Whoever finishes a killed writer's install also looks for sidecars that the old map has got since the commit.

**A failed attempt.** Such a late sidecar was first added to what the commit had recorded. Histories 1544 and 5757 then lost a mask, since a copy of an earlier one under the same name passed for its copy. It now gets a kept folder of its own.

**Tests.** `test_overviews_and_a_mask_come_back_with_their_map` and `test_a_mask_that_the_old_map_gets_after_the_commit_does_not_show_with_the_new_one`.

**The cost.** Five requests, side by side, for each look at OUT.
