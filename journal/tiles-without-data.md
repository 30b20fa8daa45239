# Tiles without data
<!-- The cluster: Why an almost empty frame did not end, and what a tile without data costs now -->

**The problem.** A frame of 8 terapixels has 50.9 million tiles. One without data took about 0.8 ms, although nothing was read or solved: it hashed and compressed 262,144 zeros, did the same for its holes each time it was summed, and was decoded, counted and copied again when the map was painted.

| Option | Why not, or why |
|---|---|
| Give the runtime only the tiles with data, as an update does | It removes the case. But the tree's hosts, the proof, merging and every painter go by a tile's number in the whole frame, and a host may lie in a void |
| Leave such tiles out of the digest | Every stored map and result would need the old digest beside the new |
| **The same bytes, made without a pass over the pixels** | Chosen. No format and no digest changes |

BLAKE3 is a tree over chunks of 1,024 bytes, and a tile's place is only in the first. So the other subtrees are the same for all such tiles, and a hash takes 25 compressions in the place of 4,400. The compressed zeros and holes are remembered by their size. A painter passes "blank" down the pyramid without any values.

## What the first run showed
I had expected the solver to be the obstacle. The first frame, of 69 gigapixels with data in one chunk of 4,096, took **178 s to be submitted**. The search for samples asked which chunks are absent, and each row's sentinel then listed its row, one after another, for each size of the search's lattice. A sample needs no proof of absence, since the job's own tiles give that. It now takes 7 s.

The same sentinels hold a solver's thread for one request in every 512 tiles, which is 0.2 ms a tile with a store at 100 ms. A process forgot them too, and listed them again in round 1. It now remembers them, and in a manifest of strips 32 sentinels lie in a row and are listed side by side. In a manifest of single stamps their places are stored, so there each row still costs one wait.

That frame then took 39 s on six threads, and 150 µs of CPU a tile, everything included. A quarter of that was one call that I had missed, `may_have_holes`, which filled a flag for each pixel. An eighth was the Deflate of the map's chunks that have any data.

## Admission
A node must hold one shard of the worst data, and every tile was counted like the one that hosts the whole tree. Only one tile in 64 hosts anything, but the numbering does not follow the tree's squares, so the provable bound is one in eight and a few. `Needs::host_border_bytes` is the part that only hosts have. It is a part and not a second total, so that a wrapper which enlarges the borders stays safe without knowing of it.

With that, the frame of 180 classes has 65,536 shards on nodes of 8 threads and 18 GiB, where it had 73,986. Its dry run takes 21 s.

## Reloads
A node read at most 64 MB of logs at a time, which is three shards of a country. But a runner sets the memory for its log aside before it asks, so that was counted twice. Its readings no longer wait for the reader's memory, and a quarter of the room for tiles is the limit. No job has been timed with that.

## What is left
- The whole frame has not been run to its map. `benches/empty_frame.py` is for that.
- The runtime still has a record, a note and an output for each such tile: about 290 bytes in the log and 900 in memory. Only the first option above removes that.
- Every piece of the map is painted and has a leaf in the proof, even if it is blank, and a chunk with one tile of data is compressed whole.
