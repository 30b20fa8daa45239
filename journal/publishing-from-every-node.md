# Publishing from every node
<!-- Data in and out: How to put a terapixel map into a store in seconds -->

## The problem

Beyond its encoding, a Zarr of a terapixel took 398 s to publish and 597 s to replace, in half a million requests. Of the 398 s, 290 were one process copying chunks into place, 64 at a time.
At most 256 painters worked, each waiting for every write. Where a store ignores the conditions of copies, as MinIO does, all chunks passed through that one process. The sea cost as much as the land.

## The decision

The [log beside the output](a-log-beside-the-output.md) stays as it is. What changes is the number of objects, and how many requests are under way.

| Change | Why |
|---|---|
| Chunks grow to 16 MiB before compression, and to 64 MiB in a huge map | A terapixel has 15,000 chunks in the place of 238,000 |
| Up to 2,048 painters, and four pieces for each thread | One piece is encoded while others wait for the store |
| 512 copies at a time | The publisher only asks for them. No pixel passes through it |
| A copy to a free name as a multipart upload, if plain copies ignore their condition | MinIO heeds the condition of that, and moves the bytes itself |
| No piece or chunk outside the input's [coverage](a-manifest-of-the-input.md) | Readers take a missing chunk for the fill value |
| Floats at gzip's level 1 | 23 ns a pixel in the place of 49, for 4% more bytes. Labels stay at level 5: level 1 saves 1.5 ns of 4.8, for 30% more |
| The confidence from planes | Only the labels in play are summed, in whole numbers, so the order does not matter |

| Not taken | Why |
|---|---|
| Zarr 3 with shards | Older releases of GDAL cannot read them |
| Writing a first version straight to OUT | Two writers could mix their chunks, and neither would know |
| zstd, at 1.3 ns a pixel | Gzip's header carries the signature that fences late writes, and 260 gigapixels take it 3 s on 400 cores |

## The trap in leaving chunks out

A late copy by an earlier writer is stopped because its target exists. A chunk that is left out has no such guard, so old labels could appear in a new map's sea.
So a name that an earlier version may have used gets a blank chunk. A first version, and the next ones with the same outline, write none.

## Measured

`benches/object_store.py publish` has stand-in chunks, and a store with 100 ms a request. **The aim of 30 s for a terapixel is not shown.** On a machine that was overloaded eight times, that run was stopped after four minutes.
At 200,000 pixels a side it took 34 s there, and 29 s to replace, with 5 and 7 s of processor and 10,106 and 14,323 requests. The old code took 17 and 27 s on a quieter machine, so this shows no gain yet.

One cause is known. A write that takes over half a second reads the log again, with two more requests on two more threads. So a store that is behind gets three times the requests.

A detached job of 2048² on three nodes is published 3.5 s after its last round, in about 30 round trips. A run before these changes took 11 s.

## What is left

A `.tif` is one object, and still passes through one process. In Azure the chunks do too. The confidence fetches no input ahead of its current square.

## On 400 real nodes

A map of 41 gigapixels took 35 s to publish to one MinIO machine, once [outputs came from memory](saving-in-a-store.md#fetching-from-the-runners-memory): 6 s to gather and paint, 7 s to put the chunks, 2.5 s to prepare the commit, 14 s to copy the chunks into place, and 5 s for the metadata and the clearing up. The puts and the copies seem to be bound by that machine, and grow with the map.

| Not built | What it would gain, and why not |
|---|---|
| Painters begin multipart uploads at OUT's own names, and the install only completes them | The copy's bytes, and one of its three requests. But unfinished uploads show in no listing, and a chunk's name is chosen only at the commit, so the fencing of late writers would have to be proved anew. A store that heeds a copy's condition already needs only one request |
| Overlap the checks around the metadata's uploads | About 1.3 s, by counting round trips in a trace |

An install that took over 20 s was reported as a pause. Each object that is put in place now counts as progress.

Chunks were later [written straight to their names](chunks-straight-to-their-names.md) after all.
