# Decoding each block once
<!-- Data in and out: Why real files cost three to twelve times the mosaic, and what waits where now -->

**The problem.** The headline was measured on scores that are made in memory. The clear survey (180 bands of bytes in Zarr chunks of 512 pixels, with a guide)
cost 3.4 times as much with 1 GiB of scratch space. Here it took 85 CPU seconds at 8192 x 8192, against 18 to 21 for the mosaic, and 39 of them were in the kernel.
Round 0 decoded every block for its strips, and the scratch space had dropped them by round 1. Every value then went through a file, a float and a logarithm.

The solver needs about 15 of those seconds, and one pass of zstd 3.6. So a bar of 1.5 times left room for one decode and little else.

## The order of work

| Option | Why, or why not |
|---|---|
| Have the worker run round 1 of a shard right after its round 0 | A shard's round 1 waits for all its neighbours' round 0, so whole shards of decoded blocks would wait |
| Solve round 1 during round 0, and remember the step | What is remembered grows with the job |
| **Round 0 reads nothing, and a tile guesses its four seams in round 1** | Chosen, and the only one built. A guess is a pure function of its strip, so no bit changes and the protocol does not either. The first tile of a seam leaves its guess for the second (`solve::guesses`) |

A block is still decoded for a neighbour's strip before its own tiles run, so a frontier of blocks must wait. No order avoids that.

## What waits

[Planes](planes.md) have since replaced the cells of this section.

- **Scores, not blocks.** A block becomes the solver's integers at once, cut into cells of one tile each. A cell is dropped when its tile is done, unless the tile keeps a state.
- **Bytes stay bytes, without their zeros.** In the survey 13 of a pixel's 180 probabilities are not 0. A bit for each byte, and those 13, take 37 bytes where scores take 360.
  So 1 GiB of memory holds the frontier. Reading a cell is a `vpexpandb` and a table, with a plain loop as its twin.
- **Floats spill.** Their cells are ten times larger. With memory alone, float16 under `--memory 1GiB` was decoded 7.7 times, because a block and its three neighbours did not fit.
  Now a cell that is pushed out before its tile has run goes to the scratch space, and that job went from 78 to 30 CPU seconds. With `SEAMLINE_SCRATCH=0` the cliff is still there.
- **The memory is granted, not admitted.** A job runs without the cache, so admission does not count it. The worker gives it a third of what is spare.

## What it costs now

`benches/real_files.py`, 8192 x 8192, four threads, 1 GiB of scratch space, against the mosaic at 9374bb4. Floats are measured against the mosaic plus bare decompression.
The shared machine had two to three times more work than cores. On the second machine three or four such runs went side by side.

| Input | Memory | Machine | Ratio | Bar | Decodes (bar 1.2) |
|---|---|---|---|---|---|
| The clear survey, three seeds | 1 GiB | second | 1.05, 1.16, 1.21 | 1.5 | 1.07 to 1.08 |
| The same | 1 GiB | shared | 1.25; an early version 1.56 | 1.5 | 1.07 |
| The same values as COGs under a VRT | 1 GiB | shared | 1.05; an early version 1.46 | 1.5 | 1.08 |
| float32, zstd GeoTIFF | 3.5 GiB | second | **1.29** | 1.25 | **1.26** |
| float32, Zarr | 3.5 GiB | shared | **1.96** | 1.25 | **1.21** |
| float16, zstd GeoTIFF | 1.25 GiB | shared | **1.71** | 1.25 | **1.22** |

Floats miss their bars, and each of those rows is a single run. Deflate and float16 Zarr were not measured at this size. On the shared machine a quarter of the float32 job is the kernel
clearing pages: blocks of 180 MiB come and go, the process stays near its limit, and there the allocator gives memory back at once. Buffers that the readers keep and use again are the next thing to try.

**Cold files** are fetched eight tiles ahead by other threads. No gain has been shown. `benches/cold_files.py --size 2560` on the shared machine's disk gave 2.5, 1.8 and 1.0 times
the larger of reading and solving, against 0.7, 1.2 and 1.6 at 9374bb4 just before, and the bar is 1.5. The disk's own speed varied fourfold, and the job itself took 2.8 to 3.1 s against 2.5 to 2.9.
It has not been measured on separate machines, nor for compressed rasters.

## Wrong guesses

- We blamed the cache's size for that clearing, and left the allocator a third of the readers' memory as slack (6585b37). The process reached its limit all the same, and read 81 GB for 42 GB of files. It was removed.
- mimalloc gives back any block over 32 MiB at once, whatever its delay says. A decoded chunk is 45 MiB, and 14 GB were given back in one job.
- The first `vpexpandb` loop took 2.3 s. We suspected its masked load, and then a false dependency on AMD's processors. Mending those gained little: it was waiting for memory, and fetching the next row ahead made it 1.1 s.
- `object_store` ignores "unsigned" for some writes to Google's store, and asks the machine's metadata service for a token. An unsigned store now gets an empty one.
- The read-ahead threads lived for ever, which a test of Ctrl-C in Python caught. They now end when their queue is empty.

## Mosaics

A VRT names each file once for every band, so 10,000 files of 180 bands take 643 MiB, and every node parsed that into a tree. Now it is streamed, sources that differ only in their band
are kept once, and the resulting list of files travels in the job's description, which is 165 KB for such a mosaic. A pattern or a list makes the same list without any XML.
`benches/many_files.py` opens it in 3.8 s as a VRT and 0.6 s otherwise, in under 80 MiB.
