# Publishing without a client
<!-- Data in and out: Who makes the confidence and the blocks, and why a new leader may simply start again -->

The headline stopped before the map was written. `--confidence` read the whole input again on one thread of the client, at 0.85 µs a pixel against the solver's 0.34. One thread compressed every block of a `.tif`.
And `--detach` wrote nothing, so somebody had to keep a laptop open.

## Where the confidence is made

| Option | What it costs | |
|---|---|---|
| In the tile, while its scores are loaded | No second read. But a pixel at a seam needs its neighbour's *final* label, which the tile does not have, so either the definition changes or every tile is read again for its rim. It would be made in each round in which a tile is awake. On the clear survey it takes 1.4 bytes a pixel, ten times the labels, on three replicas | Not built, because of the seams |
| **A second pass, on all nodes, when the map is written** | One more read of the model. Nothing is replicated, no bit of the job can change, and `fetch` can make it later | Chosen |

The price is that the ratio depends on how dear the input is to read. It is lowest for the mosaic, and nears 2 for a job that is mostly decompression.

The pass on the mosaic, as a share of the solver's own samples in `perf`, with AVX-512:

| Version | Share |
|---|---|
| Sums in 16 lanes, with our exact `exp` | 0.69 |
| The same, once the conversion from `i16` was vectorised too. We had assumed that it was; it took 40% of the loop. Overviews are made by plain loops from here on | 0.39 |
| A cubic for `2^x`, good to 0.011% | 0.30 |

With AVX2 the last is 0.44, of which a third is making the mosaic again. We could skip the vectors whose terms are all negligible. That would flatter the mosaic, whose scores are hundreds of nats apart, and do nothing for a real network's flat logits, so we did not.
The result keeps 11 bits of mantissa, which is finer than the rounding of the scores, and makes the mosaic's file 40% smaller.

## One way to write

A piece is now encoded apart from being stored. Any thread of any node encodes one, and stores its blocks if it sees the publisher's marker; if not, it streams them back. So a `.tif`, a confidence, and an output
that only the client can reach all use the whole cluster, and the client's own fallback is gone. One process is the same code without the network. A piece holds the overviews up to the level at which it is one block, and the publisher makes the few above.
A `.tif` of labels has the same bytes as before.

A node of another engine may paint labels, as long as it cuts the map in the same way. The pixels are then the same, but the blocks may come from two builds' compressors. Confidence takes the job's own engine.

`python benches/rasters_out.py`, on a quiet machine with AVX2 and 8192 x 8192 pixels, three runs at 0bad23d:

| Wall time | Ratios | Bar |
|---|---|---|
| `--confidence` on four nodes | 1.39, 1.50, 1.53 | 1.5: **missed, narrowly** |
| The same in one process of four threads | 1.50, 1.53, 1.64 | |
| One `.tif` against `.zarr` on eight nodes | 1.06, 1.07, 1.09 | 2 |
| `--detach` against a client that stays | 0.96, 1.05, 1.14 | |

At 6144 x 6144 the old `.tif` took 1.12 to 1.24 times the `.zarr`, so that bar was never in danger on eight nodes. It is on a hundred that one thread would have dominated.

At 512 pixels a chunk, 200000 x 200000 would be 153,000 objects, so chunks now grow to 2,048. `mosaic:2048x200000` is one node's share of that map among a hundred. Publishing it to an S3 server took 2.8 core-seconds and 240 requests,
beside 142 core-seconds for the job. Each chunk costs a look at the marker besides its own request. We have not run the whole map.

## Who publishes

| Option | Why, or why not |
|---|---|
| The leader's state machine deals pieces and records each | It could resume, but it is a second mechanism beside the client's, in the part that is hardest to get right, to save seconds |
| **The leader's node runs the ordinary client** | Chosen. The ledger holds only `Pending`, `Abandoning`, `Abandoned` or `Published`, and a new leader starts again |

Our first plan gave each leader an attempt of its own, which removed its predecessor's pieces. That is wrong in a store. A frozen leader wakes and repeats its last request, and its index then names pieces that are gone, or its clean-up removes its successor's chunks.
So all publishers of a job are one *writer*: the same names and the same bytes, and nothing is removed unless the published metadata does not name it. Then any step may be repeated late. A Zarr store at a path is the exception, since exchanging two folders twice undoes it.
There each attempt has its own folder, and the successor renames that away before it removes it.

Giving up is the one step that destroys, so it is committed first. That is why `Abandoning` exists, and it also lets the next leader finish a clean-up.

What is left: a request that is frozen for so long that a *later job* has published to the same place. Conditional writes could fence that, in the stores that have them. And the parts of a killed multipart upload stay until the bucket's rule removes them, since `object_store` cannot list them.
