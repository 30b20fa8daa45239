# One planner for reading
<!-- Data in and out: How to fetch any archive in requests of megabytes, without knowing its format -->

## The problem

Every block cost a request of its own, in shards and COGs too: 9,300 for a gigapixel with a guide. A store allows 5,500 a second, so 8 terapixels took three hours on any fleet. At the prices of [the yardstick](a-yardstick-for-reading.md), **a request costs as much as 64 ms of a core**, in which a core receives some 60 MB.
Strips had no hints at all, and were fetched one after the other. Each fetch held a thread, of which a process had 128.

Except in "Timed against 0.5.0", all runs below are single runs of the `quick` profile against the release of 5b98322a, with the store at 100 ms and 2 s for one request in a hundred. **The machine was overloaded two to five times, so no wall time means anything.** The counts depend on timing too, but far less. All digests agreed.

## The design

A format says where a block's chunks lie (`Decoder::locate`) and which block is stored next (`stored_beside`). Everything else is in `raster::read::planner`.

| Question | Options | Chosen, and why |
|---|---|---|
| How does the planner learn of tiles far ahead? | Turn each far hint into blocks, as near ones are | Not built. It would open every file of a mosaic up to 2,048 tiles early, and keep 370,000 hints for a stack of 180 files. What is in the cache then says little about later |
| | **Note only rectangles, and ask them when a block is due** | An *intent* costs a few map entries, opens nothing, and a wrong one wastes only bytes |
| | Guess from the order of tiles | A node's share ends where the leader says |
| Who says when a tile is due? | The protocol, with a second list | It needs a new message, and the protocol does not know the store's delay |
| | **The process that reads** (`job::lookahead`) | The tiles that began in the last ten delays, or the last second, give the number of tiles ahead. While threads wait, that number grows tenfold with each delay |
| What waits for a request? | A callback, or a task for each block | |
| | **Nothing: the planner keeps the handle, and the reader waits on it** | The answer is cut into a buffer for each chunk as it arrives, so the first block of 32 MiB can be decoded before the last has come, and each is freed by itself |
| When is an unread block dropped? | After 2 s, once a later one is missed | It thrashed: see below. It remains for samples, which have no tiles |
| | **When the last tile that touches it has run** | |

A run walks from its block in both directions while the blocks are wanted, and steps over 32 KiB of others. It follows a shard's index, so Morton order joins as well as rows do. Ranges are joined per object, so a TIFF in planes extends one request for each band.

## How far a run may reach

Tiles run in an order that halves the map again and again. So a row of `w` blocks needs a window of about `w²/2` tiles, and the blocks wait in memory meanwhile. We simulated that order on 150 x 173 blocks in shards of 16 x 16. These are the blocks in a request:

| Room for early blocks | Fixed reach of 1 x the room | 2 x | 4 x | 8 x | Reach of 8 x the *free* room |
|---|---|---|---|---|---|
| 40 | 4.3 | 5.0 | 3.7 | 2.7 | 4.7 |
| 130 | 6.7 | 7.4 | 7.3 | 3.8 | 8.3 |
| 280 | 10.9 | 11.0 | 9.6 | 9.6 | 13.0 |
| 1,000 | 17.8 | 17.7 | 17.7 | 17.7 | 17.7 |

We had guessed that only a fifth of the blocks within reach wait at a time. It is over half. The first version had a fixed reach of four times the room for each of two rasters, which is the worst column.

## What it gained

Reads for a gigapixel with its guide, and bytes over those stored. Both include the guide's sample of about 140 blocks, which is 220 reads a gigapixel and 0.05 of the bytes at 648 megapixels, and four times that at 163.

| Job | Before | Now |
|---|---|---|
| Shards, 5 classes, 648 Mpx, one process with 8 GiB | Not run; 9,300 and 1.14 on another seed | **1,163** and 1.12, with the first version |
| COGs, the same | Not run; 10,100 and 1.14 on another seed | 2,273 and 1.13. Of those reads, 950 open files |
| Shards, the same, on four nodes of one thread | 11,428 and 1.37 | 2,856 and 1.48 with a fixed reach; 2,566 and 1.42 with the free room's |
| COGs on five such nodes | Not run | 5,480 and 1.59 with the first version, which planned with all of a node's tiles. Not run since |
| Shards, 180 classes, 163 Mpx, 2 GiB, two threads | 10,595 and 1.20 | 2,638 and 1.29, with a third of the cache for early blocks |
| The same on three threads, with a quarter | Not run | 3,434 and 1.40 |
| Strips, 180 classes, 2048 x 4096 | A request for each row | 105 requests in all, and 1.13 |

**The goal of 1,200 reads and 1.2 times the bytes is met only by shards in one process.** The clusters' nodes had 160 megapixels each and very uneven speeds, so rims, loans and handed shards weigh far more than in a country's share of 64 gigapixels. No large cluster was run.
**With 2 GiB, about 0.1 more of the bytes are read than before,** probably because early blocks push out the copies of a rim. We lowered their part of the cache for that, but did not measure it by itself.

## Timed against 0.5.0

Release builds of 6020ab01 and bd01ad25 took turns, three times each, on 32 cores of an AMD EPYC with AVX2 and no AVX-512. The command was `benches/layouts.py DIR LAYOUTS --classes N --size SIDExSIDE --seed 271491 --no-disk`, with a fresh seed, four threads and 4 GiB. The store took 100 ms, and 2 s for one request in a hundred.
Four such commands ran at once, one for each size, each with its own store, and we ran nothing else. The figures include every change between the two commits. Each cell has all three runs in their order, with 0.5.0 before the arrow.

| Job | Reads a Gpx | Cents a Gpx | Seconds | Bytes over stored |
|---|---|---|---|---|
| 5 classes, side 16384, 163 Mpx: `shards` | 10,013, 10,160, 10,031 → 1,455, 1,504, 1,510 | 0.55, 0.57, 0.55 → 0.22, 0.21, 0.20 | 23.8, 26.4, 23.8 → 14.5, 13.9, 12.8 | 1.22, 1.24, 1.22 → 1.28, 1.24, 1.29 |
| `cogs` | 15,158, 15,010, 14,795 → 3,070, 3,100, 3,082 | 0.79, 0.78, 0.77 → 0.27, 0.29, 0.26 | 38.6, 34.5, 33.3 → 19.2, 17.5, 17.4 | 1.24, 1.24, 1.22 → 1.23, 1.22, 1.26 |
| 5 classes, side 6144, 23.7 Mpx: `strips` | 14,331, 14,331, 14,331 → 1,902, 1,945, 1,945 | 0.76, 0.78, 0.79 → 0.27, 0.28, 0.26 | 37.4, 36.0, 36.5 → 3.2, 3.3, 2.9 | 1.09 in all |
| `stack` | 43,501, 40,457, 41,810 → 7,905, 8,370, 8,286 | 2.02, 1.87, 1.95 → 0.48, 0.55, 0.47 | 20.6, 17.3, 18.2 → 6.7, 9.7, 11.6 | 1.49, 1.39, 1.45 → 1.45, 1.42, 1.48 |
| 180 classes, side 4096, 10.8 Mpx: `shards` | 16,909, 16,539, 16,909 → 3,881, 3,788, 3,696 | 1.12, 1.13, 1.14 → 0.64, 0.57, 0.55 | 6.7, 6.4, 6.8 → 3.3, 2.9, 2.8 | 1.42, 1.39, 1.42 → 1.47, 1.46, 1.45 |
| `cogs` | 24,670, 24,670, 24,670 → 9,425, 9,702, 9,425 | 1.66, 1.70, 1.65 → 0.89, 0.98, 0.88 | 12.2, 12.5, 12.1 → 7.3, 6.0, 5.6 | 1.35, 1.35, 1.35 → 1.45, 1.34, 1.31 |
| 180 classes, side 2048, 2.6 Mpx: `stack` | 740,556, 740,556, 740,556 → 664,067, 663,680, 663,680 | 32.9, 33.4, 33.3 → 27.9, 27.7, 27.7 | 56.3, 56.9, 57.9 → 7.5, 7.2, 7.2 | 1.99, 1.99, 1.99 → 2.00, 2.01, 1.99 |

The cents count processor time and requests, without idle cores. The sizes are small, so a job's fixed requests swell every figure for a gigapixel. Strips with 180 classes were not run. During the newer program's first two turns the virtual cores waited 23 s each time for the host's, against at most 1.3 s in the other four.

**Every job is faster and cheaper in every run, but none meets the goal of 1,200 reads at these sizes, and only strips stay under 1.2 times the bytes.** Shards read up to 0.07 more of their bytes than before. The stack of 180 files saves only a tenth of its requests: 1,718 remain, probably nearly all for opening its files.
Each program gave one digest for a size, in all its layouts and runs. The two programs' digests are the same at the sides 2048 and 6144, and differ at 4096 and 16384. Answers may change with a release, and we did not trace which change did it.

## Why a list of files was read 14 times

It was not the hard area. We made 16 GeoTIFFs of 180 bands in planes, of which one is hard, and read them with 2 GiB.

| Files | Bytes over stored, before | Of the hard file | Of the others | Requests | Now: bytes; requests |
|---|---|---|---|---|---|
| Tiles of 512 | 1.9 | 1.0 | 4 to 6 | 944 | Not run |
| Tiles of 256 | 2.9 | 1.0 | 8 to 11 | 1,923 | 1.6; 1,478 |
| Strips | 41.9 | 1.0 | 67 to 202 | 16,160 | 1.4; 1,002 |

A sparse band of a whole file takes under 32 KiB, so the 180 chunks of one block were joined across the gaps between them. **Each block thus fetched its whole file**, and a file of 16 blocks was read 16 times. A run now takes the other blocks from the same answer.
The rounds after the first added 0.1 to 0.2 with tiles, so waking tiles were served by [their copies](reading-each-object-once.md). We did not have the original files, so this is the likely cause and not a proven one.

## Hedging

A read whose answer has not begun after three times the median delay, and at least 300 ms, is sent again. Twenty answers pay for one such request, so a store that is slow for everybody gets 5% more at worst. On a simulated clock, with one read in a hundred taking 2 s, the slowest of 1,000 took 400 ms, for 1% more requests.
A process's first twenty reads are never hedged. An answer that stalls midway still waits for the timeout of 10 s.

## What went wrong

- **Strips were read 2.2 times.** A raster of strips had asked for no cache, so the planner had room for 135 of a tile's 512 rows. The tile began with the strip over its lower seam and missed it. The planner took the rows above for stale, dropped them, and went on to the next, for ever ahead of its reader. With room for the rows, and 30 s of patience for a block that a tile still means to read, it was 1.13.
- **The first tiles were due as they were announced,** before the planner knew their neighbours. Now nothing is fetched until the task begins.
- **A test of a node's memory failed,** in which sixteen jobs each name one file 4,000 times. We blamed the hints, which opened all 4,000 files for each tile, and made them stop at the fourth. The test then failed sooner. A running job's list counted against the memory for opening files, and not as the job's, so three such jobs kept everybody out. Probably the test had passed only because the first job was so slow that the others never began. A list that lies in the description is now loaded when the job is opened, and so is admitted with it.
- **A sample gave no hint for its first square.** That was 256 requests in a row for strips, which took 28 s, and 180 files opened in a row for a stack, which took 36 s. That is why a stack's dry run never ended.

## What is left

- **Tiles do not run in the order of strips.** A file in strips is read once only if the scratch space holds half of it decoded, and each node of a cluster reads the whole width. Cutting rows into ranges is no cure: 512 rows of 180 classes across 10,000 columns fill a gigabyte, and make 100,000 requests a gigapixel. The cure is to deal and run tiles by rows. Tiles' numbers are in answers and proofs, so that needs a mapping between shards and tiles in the protocol.
- **A node is never told that an announced tile was lent.** So on a cluster it plans with only the first half of what it has left, and small shares get short runs. ([It is told now](what-a-nodes-threads-wait-for.md), and still plans so.)
- **Opening a GeoTIFF takes four requests,** of which three look for sidecars, on each node that reads it. For files of 6144 pixels that is 200 a gigapixel, and a small job on a stack pays 1,700.
- **The parts of a larger mosaic's list are still loaded late,** and count against the memory for opening files while their job runs. A few such jobs on a small node could keep others from being opened. This has no test yet.
- GDAL stores a COG's mask between its blocks. Those are fetched ahead now, but each by itself.
- The guide's sample reads 130 to 260 blocks before any job.
