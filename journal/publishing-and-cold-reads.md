# What publishing and cold reads cost
<!-- Data in and out: Where the time of a huge map's publishing goes, and why cold files still miss their bar -->

Three figures were left from [publishing without a client](publishing-without-a-client.md) and [decoding each block once](decoding-each-block-once.md). All runs here were on a machine with one to three times more work than cores, so wall times are rough.

## A map of 40 gigapixels
Publishing it as Zarr had taken 150 s from 64 machines. We expected to need fewer objects, or to paint near the replicas. But the time was that of moto, the S3 server, which is written in Python. Against `s3s-fs`:

| Part | Measured | At full size, by arithmetic |
|---|---|---|
| Gathering and compressing, on the nodes | 5.6 ns a pixel, of which gathering is a tenth | 4 s on each of 64 cores |
| The chunks | 0.1 bytes a pixel | 4 GB in 9,604 objects |
| The server's time for 9,604 small uploads | 5.5 CPU seconds | |
| [Copying them into place](fencing-a-late-writer.md) | 3 s | |
| Clearing up | 12 s, nearly all in two listings. One of those is now gone | |

So neither was built. Gzip at level 5 is 12% smaller than at 3 for a fifth more time. Zstd would be three times as fast at the same size, but has no comment to sign a chunk in.

## Confidence
`benches/rasters_out.py` now gives 1.29, 1.31 and 1.36 on four nodes, against a bar of 1.5, and 0.98 to 1.01 for one `.tif` against `.zarr` on eight, against 2.

We had refused to skip negligible terms, as flattering to the mosaic. What we built is exact instead: inside a patch, if no other score comes within 22 bits of the label's own and its edges' support, the result rounds to 1.
That is common for the mosaic, and should be for a confident network under strong smoothing. It almost never holds on the synthetic survey, whose confidence costs **1.4 to 1.6 times** the CPU of the job, mostly to read the input again.
The rest of the gain is fused multiplications, and libdeflate with a predictor of our own. `fdeflate` saved 5% more, but made the files 40% larger.

## Cold files: still missed
`benches/cold_store.py` serves the survey at 30 ms a request, and at a bandwidth at which reading takes as long as solving. Without any overlap its ratio would be 2. The bar is 1.5.

| Three nodes, one run each | Zarr | COGs under a VRT | Times each byte is read |
|---|---|---|---|
| 12288 x 12288, as it was | 1.84 | 3.11 | 1.3 to 1.5 |
| Blocks of a mosaic in a store are fetched ahead too, and so are a shard's first tiles | 1.86 | 2.20 | 1.5 |
| The same at 20480 x 20480 | **1.54** | 1.84 | 1.3 |
| Files are opened ahead as well | | **1.81** | 1.4 |

We had thought that reading and solving did not overlap. A log of the requests shows that they do: about nine are under way at all times. What is left has two parts.

- **Two nodes read the blocks along their common border,** since each needs a strip of the other's tiles, and so do nodes that borrow tiles at the end. One node alone reads each block 1.01 times. The excess falls with the side of a node's share, so at full size it should be about a tenth.
- **Opening the input takes about a hundred round trips in a row,** or 3 s here. Opening a mosaic's files ahead saved 6% at 100 ms a request.

On a disk, `benches/cold_files.py --size 2560` took 3.3, 3.8 and 4.7 s, against 3.5, 3.6 and 3.8 s at 9374bb4, alternately. Fetching the strengths ahead did not show. The disk's own time varied from 0.5 to 15 s, so the ratios, from 0.3 to 2.2, mean little.
That benchmark empties the page cache every second, and with it what was fetched ahead, so we read each byte 1.4 times where the old program read it 1.2 times. None of this was run on separate machines.
