# PB14. One update of a huge Zarr gave an open reader a mixture

**Who found it.** A tester of outputs and updates.

**How it showed.** xarray read a window of a `.zarr` in a store, an update changed one chunk, and xarray read the next window. It got old labels in the first and new ones in the second, and no error.

**The cause.** The update overwrote that chunk under its name. The argument for [such a patch](../one-chunk-where-it-lies.md) assumed that a reader fetches each chunk once, but xarray fetches it again for every window.

**The fix.** No patch is made any more. Every update takes the other names, and leaves tombstones under the old ones. P4 stays open: a reader that outlasts two replacements, or one on a disk, can still get later pixels.

**Test.** `test_a_reader_in_a_store_gets_no_mixture_from_one_update`.

**The cost.** An update of one chunk [copies all chunks](../each-pixel-once.md#what-an-update-now-costs), as one of two always did.
