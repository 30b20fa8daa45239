# One chunk where it lies
<!-- Data in and out: How an update of a huge Zarr in a store writes one chunk, and why it cannot write two -->

## The problem

[An update of a `.vrt`](an-update-that-costs-what-it-changes.md) costs what it changes. One of a `.zarr` in a store took about six requests for every chunk: it read each, wrote it under [the other separator](replacing-a-zarr.md), kept the old one, and put a tombstone in its place.

Three promises stand in the way. A reader who opens the map gets one whole version, even after a kill. One who has it open gets no mixture. And an edit of one version reaches no other.

## Options

| Option | Verdict |
|---|---|
| Overwrite the changed chunks | Both kinds of reader can get a mixture |
| The same behind a notice, or behind tombstones | A kill leaves the map unreadable, and a reader that stays open still gets one chunk from before and one from after |
| Keep both sets of names alive, and switch | It serves any number of chunks. But the map has twice its size for whoever copies it, a new map has no free names, and the kept version lies inside OUT |
| Shards, with the changed chunks in one object | It only moves the border at which two objects must change |
| **Overwrite one chunk, and otherwise copy as before** | Chosen |

Only the last was built. The argument for its limit is short. A reader with the old metadata must never get a new chunk after an old one that has changed. So the new metadata must lead to other names for those, and to the same for the rest, and Zarr has no way to say that. With one chunk there is no such pair.

Only chunks whose labels differ count, since the tiles that wake around a change mostly keep theirs. A tile of 512 touches no border of its chunk in 56% of places at 41 gigapixels, where chunks have 4,096 pixels, and in 77% in a country. Elsewhere it depends on whether a label changes beyond the border.

## The parent

The chunks that stay can be edited, so they have originals, as a `.vrt`'s pieces do. One object for each chunk would have taken 135 writes a gigapixel at 41 gigapixels, so the chunks of a piece share one *pack*: 90 there, and 45 in a country. The packs are extras, like the leaves of the proof, so versions inherit them with no new rule.

The install keeps only what it replaces. **That folder would open as a Zarr with one chunk, and nodata elsewhere.** So its JSON is kept under other names, and those names are also how a restore knows to add the originals.

Two things that the copy did by the way had to be said anew. The consolidated metadata changed over together with the pixels, and now it has its attributes withheld while the chunk changes. And a commit forgot the writers that were allowed to place chunks, since it had taken all their names. A patch takes none, so it hands that list on.

## Evidence

The histories of frozen and killed writers, with late requests and a user who edits by hand, also run with patches: `with_patches_out_is_always_a_whole_version_and_nothing_is_lost`. `no_edit_of_a_chunk_that_has_stayed_reaches_another_version_or_is_lost` holds each restore to what that version last showed.
