# Z5: A killed writer's Zarr stays unreadable once its draft is gone

**Kind:** loss. It takes a kill at the right moment and a cleanup. **Promises:** 259, 115, 263. It was found by a tester of publishing.

**The fix of P7 caused it.** The test passes with the program from before the fixes, and with dbc47c72. Those leave a readable map, though with P7's mixed names.

**Steps.** Replace a `.zarr` in a store, and kill the writer as it puts `.zattrs`. Remove `.seamline`, which outputs.md allows while nothing writes. Or remove only its `drafts/`, as a rule of expiry would.

**Expected:** only the kept versions are lost. **Got:** zarr and xarray can no longer open OUT, though GDAL can. The notice says to run `versions`, which exits with 0, lists the map as `current`, and mends nothing. The next run is refused with "is no result of ours" until it has `--overwrite`. It repeats every time.

**Cause.** `zarr::notices` in `crates/publish/src/objects/zarr.rs` replaces `.zarray` and spoils `.zmetadata`, and only the draft brings them back. Without its parts, `Log::settle` records the install as over.

**Likeliest fix.** `versions` says that such a map is broken, and `is_a_result` knows the notice. In outputs.md, say to run `versions` before removing `.seamline`. For a real repair: all chunks are in place by then, and the interim `.zmetadata` usually holds all the new metadata.

**Test.** `test_a_killed_writers_zarr_can_be_read_after_the_hidden_folder_is_cleared`.

**Fixed.** [No step makes the map unreadable any longer](../replacing-a-zarr.md), so nothing is needed to mend it. `test_an_install_that_can_never_be_finished_leaves_a_map_that_all_can_read_and_replace` has the other moments. The notice remains for coordinates that another program has encoded otherwise, and the next run replaces such a map without a flag.
