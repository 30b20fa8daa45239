# A map that keeps its proof
<!-- Data in and out: How to correct a published map without solving it again, and still state the gap of the whole -->

A reviewer who pinned one field had to label the whole map again, and labels then changed far from the field. `label --update` solves only around the edit.
Its bound must still be true for the whole map, so the map has to keep enough of its proof, and every job pays for that. The figures are from `benches/updates.py`, on a busy machine.

## What to keep
The bound is a sum over tiles and seams. A tile that sleeps needs only its terms. A seam between it and a tile that wakes needs the sleeper's end: a vector for each edge.

| Option | Why not, or why |
|---|---|
| Each tile's borders as the solver sends them | 3.5 to 5.3 times the room of the map: 2.05 MB for 586 kB with 180 classes, 0.99 MB for 186 kB with 5 |
| Nothing: replay the sleepers' visits | Their light cone includes the edited tiles, whose old input is gone |
| Let each tile reduce its own ends | After round 1 a seam's terms need both ends |
| **Reduce each seam where the map is assembled** | Both ends are there. An edge keeps one sparse vector, anchored at the map's two labels, and most edges keep nothing |

That takes 12% and 14% of those two maps, 9% of a mosaic of 2048 x 2048, and 13% at 32768 x 32768. The proof is cut into sections, which the writers of the map's pieces write, and which versions share.

## Who wakes
A file's stamp only makes its tiles suspects. A suspect is read, and wakes if the hash of its numbers differs. Pins are stamped by their marks, and an area of interest by its stored blocks, since both are often one file that is made anew.

| Option | Why not, or why |
|---|---|
| A job over all tiles, most of which do nothing | Its cost grows with the map |
| A fixed ring around the edit | Too much on land, too little at sea |
| **The job holds the tiles within reach, dormant. A tile in debt calls across the seam that has the gap** | It is an ordinary job, so it has the same answer for any shards and faults |

On a huge map any edit would hide in the tolerance of the whole. So the woken tiles must also meet it among themselves.

## What it costs
| | CPU seconds | Wall seconds |
|---|---|---|
| The whole job, at 32768 x 32768 with 180 classes | 232 | |
| 24 corrections of 512 x 512, which woke 9 to 14 tiles | 1.1 to 2.4, or 0.5% to 1.0% | 2.2 to 6.5 |
| 4 corrections of a `.zarr` of 200704 x 200704, in memory | 1.8 to 2.5 | 2.4 to 3.1, and once 14 under a profiler and more load |

The last is a stand-in with 25,000 chunks of noise in 4 classes. Only 4% of it has data, and its map has 360 MB, a quarter of what the watershed's would have. Hashing the map is about 30% of that time, and grows with it.
Making the proof takes about 3% of the whole job's CPU time, going by a profile.

The woken tiles' own gap was within the tolerance after 21 of the 24. The others ended at 0.10%, 0.14% and 1.4%. [A second pass](a-second-pass-at-updates.md) took up that, and what else was left.

## What went wrong
- A job could take its labels from one round and its bound from another. The proof that it kept then had a gap of 0.008 where it had reported 0.0007, in 2 of 14 small jobs. Now a job waits for a round that proves it, but for at most four, since hard scenes seemed to wait for dozens.
- A pin in the sea ran for over 150 rounds and 400 s of CPU, more than the whole job. I guessed twice that tiles were calling each other over the parent's old debt, and a tile that only helps now keeps its old gap as leeway.
  A trace showed one tile waiting for advice for ever. A host's letters to itself travel in its first border, and that neighbour was no member of the job. On small maps every tile is one.
- Tiles of a parent that was cut short were first chosen by their own gaps, but the debt lay on their seams.
- An update cannot replay its sleepers, so its certificate comes from fresh, tighter solves. On a frustrated model that has stalled, those may not reach the update's bound, and the command then says so.
