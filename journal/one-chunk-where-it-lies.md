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

History 594 found a fault that the first 200 had not. A late request of an earlier installer left a chunk where no reader looks, between the update's look and its commit. The commit took that for an edit, and failed. It now passes over chunks with an earlier claim's signature there. After that, 2,500 histories passed, with 1,547 killed processes and 12,900 commits.

## Measured

`benches/corrections.py --ending zarr --runs 3 --seed 1`, with 100 ms a request, the `quick` profile and a load of 150 on 32 cores. The map has no georeference, whose nine more files take about 60 more requests by count. No edited tile has data beside it, so only its own chunk changes.

| Frame, and chunks | Program | Input | Listings | Reads | Writes | All | Seconds |
|---|---|---:|---:|---:|---:|---:|---:|
| 6.7 Gpx, 100 | Before | 90 | 18 | 395 | 329 | 832 | 7.8 |
| 41 Gpx, 601 | First update | 90 | 20 | 72 | 33 | 215 | 6.6 |
| | Second | 89 | 24 | 75 | 36 | 224 | 7.0 |
| | Third | 90 | 27 | 79 | 39 | 235 | 7.1 |

**A second change, by itself.** Each piece began with four reads of the log. Now a process looks once in two seconds if the map has over 128 pieces. The whole job read the output's folder 425 times for 100 pieces before, and 269 times for 601 pieces now. On a fleet it had been 1,958 reads for 457 pieces.

## Where publishing spends its time

On eight machines, a Zarr of 5.8 gigapixels took 3.5 s before its first piece, 5.4 s for the pieces, and 12 s after the last. Both ends are chains of requests that do not grow with the map. MinIO ignores the condition of a copy, so each of the install's three steps is an upload of ten requests in a row, where S3 takes one. Three requests that took 2 s added 5 s. They were not shortened: a country's hour would not show it.

Painting takes 40 ns a pixel with 180 classes, under a profiler: 23 prove the seams, and 5 are Deflate.

## What is left

The patch was [later given up](each-pixel-once.md).

1. An update that changes two chunks still copies all. So does any on a disk, or of a map under 131,072 pixels a side.
2. The map's files are still listed several times, and a patch's record names every chunk that stays. With data everywhere, a country would take about 1,000 requests. The frame of 8 terapixels was not run.
3. Below 16 gigapixels the pieces are small, so a map takes over 100 writes a gigapixel. Larger ones need the piece's side recorded with each map, since an update must find that of its parent.
4. Hedged writes, and the first checks of the output while the job still runs, would take about 8 s off every large job.
