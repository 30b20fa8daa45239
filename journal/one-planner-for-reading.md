# One planner for reading
<!-- Data in and out: How to fetch any archive in requests of megabytes, without knowing its format -->

## The problem

Every block cost a request of its own, in shards and COGs too: 9,300 for a gigapixel with a guide. A store allows 5,500 a second, so 8 terapixels took three hours on any fleet. At the prices of [the yardstick](a-yardstick-for-reading.md), **a request costs as much as 64 ms of a core**, in which a core receives some 60 MB.
Strips had no hints at all, and were fetched one after the other. Each fetch held a thread, of which a process had 128.

All runs below are single runs of the `quick` profile against the release of 5b98322a, with the store at 100 ms and 2 s for one request in a hundred. **The machine was overloaded two to five times, so no wall time means anything.** The counts depend on timing too, but far less. All digests agreed.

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
- **A node is never told that an announced tile was lent.** So on a cluster it plans with only the first half of what it has left, and small shares get short runs.
- **Opening a GeoTIFF takes four requests,** of which three look for sidecars, on each node that reads it. For files of 6144 pixels that is 200 a gigapixel, and a small job on a stack pays 1,700.
- **The parts of a larger mosaic's list are still loaded late,** and count against the memory for opening files while their job runs. A few such jobs on a small node could keep others from being opened. This has no test yet.
- GDAL stores a COG's mask between its blocks. Those are fetched ahead now, but each by itself.
- The guide's sample reads 130 to 260 blocks before any job.
