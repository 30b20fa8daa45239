# Tiles in the order of their files
<!-- Data in and out: How a cluster reads strips and stacks about once, with the same answer -->

## The problem

Tiles were run and dealt by their numbers, so each node had a square. On [rented machines](a-country-on-rented-machines.md), eight nodes each read the whole width of a TIFF's strips, which was 7.7 times its bytes, and the job had to be stopped. A stack of 180 COGs took 181 requests for each short row of each square, and cost 9.1 cents a gigapixel where 3 are allowed.

## The design

| Option | |
|---|---|
| Number the tiles by rows | Numbers shape the tree of cells, and are in proofs. The layout would change the answer |
| Keep the shards, and deal and run them by rows | A shard is a square of up to 30 x 30 tiles, and so many rows of strips fit nowhere |
| Give a shard a list of tiles | Shards, loans, territories, eviction and reports all work on ranges |
| **Give the protocol other numbers** | Chosen. A tile's *position* is its rank in an order. One wrapper turns positions into numbers, and a request for outputs goes the other way |

The order is part of the job's stored needs. A job of an earlier release has none, which means by number.

| Input in a store | Order |
|---|---|
| Strips hold over a quarter of its bytes, in files that span a quarter of its width | Whole rows |
| A block takes eight requests or more, in files that are wide | Upright panels of up to 65,536 pixels, each row by row. Whole rows of a country would leave a node 14 rows, and two more at its rims |
| Any other, and all input on disks | By number, as before |

Where rows are whole, no shard spans two of them. A row's shards are dealt and handed over together, and a loan begins at a row's start if it can.

## What each change gained

Four local nodes of one thread and 4 GiB, with their logs in the store, labelled the watershed of the fresh seed 52711 with its guide. The store took 100 ms, and 2 s for one request in a hundred. The nodes and the store were those of `benches/fleet.py`, whose `--layout` gives such runs, but the map went to a disk.
"Before" is the release build of 26d8a21e, and the others have the `quick` profile. **The machine was overloaded three to five times, so we give no wall times.** Each cell has the reads, and the bytes over those stored. Each input gave one digest in all its runs, and the stack's was that of the shards and the COGs.

| Each row adds | A stack of 180, 20480 x 20480 | Strips, 5 classes, 24576 x 24576 | Strips, 180 classes, 8192 x 4096 |
|---|---|---|---|
| Before | 23,618; 1.46 | 799; 3.22 | 646; 1.99 |
| The order, and whole rows | 13,399; 1.61 | 747; 1.47 | 577; 1.46 |
| A stack's files share the room for runs | 9,375; 1.50 | | |
| Moved work must pay for its requests | 5,949; 1.33 | With the next row | With the next row |
| Strips are converted in blocks of 32 rows | | 368; 1.43 | 381; 1.33 |
| A later round's loan pays for each row | With the next table | 361; 1.40 | |

Those are single runs, and the last row's gain is within the noise. These took turns, with the finished program:

| | Before | Now |
|---|---|---|
| The stack: reads | 24,869 and 24,395 | **4,054 and 4,726** |
| Its bytes over stored | 1.55 and 1.51 | 1.26 and 1.28 |
| Its cents a gigapixel, for reads and the solvers' processor time | 4.3 and 4.3 | 1.0 and 1.1 |
| Strips of 5 classes: reads | 795 and 656 | 336 and 643 |
| Their bytes over stored | 2.84 and 2.61 | **1.34 and 1.34**, of which round 1 had 1.12 and 1.23 |
| Strips of 180 classes, 16384 x 4096, one run | 921; 1.64 | 563; **1.10** |

**The goal of 1.2 times the bytes is met only by the last.** The cents count no idle core, so they do not show that the goal of 3 is met. Only rented machines can.

- **Runs of a stack.** All 180 files began their runs at one moment, each saw the whole room free, and together they filled it. The next tiles then took 181 requests for each block. A file's run now takes at most its share.
- **Handing over.** One second of work was worth a handover, which cost a stack several times 181 requests. Each set of those costs as much as 12 s of a core, and no less work is moved now. A helper's range also lasts into later rounds, so it must pay even if its tiles read nothing yet.
- **Flat blocks.** A tile reads 16 rows of its neighbour, but scores without blocks of their own were converted in squares of 256. So each rim cost 256 rows of the whole width, and without a hint, in one request after the other.
- **Decoding together.** All the tiles of a row want the same strips in the same order, so one thread decoded them while the others waited. Those now decode the strips that follow. On 2048 x 4096 pixels of 56 floats with Deflate, one process of eight threads took 3.4, 4.0 and 4.6 s. In turn with those it took 4.3, 5.3 and 6.4 s without this, on the same overloaded machine.
- **Planes for later rounds.** Strips leave no copy for a tile, so the planes of one that will return may go to the scratch space. Strips no longer flush those out. We did not measure that by itself. With 400 MiB of scratch space and 1.5 GiB of memory, the strips of 5 classes were read 1.40 times, against 1.43 with plenty.
- **The sample** before a large job takes its tiles from three whole rows, and not from up to 24 places. It was not measured by itself either.
- **One process gains too.** With scratch space for half of a wide file of 128 MiB, it read that 64 times. It now reads it once.

## Other runs

Single runs on the same four nodes, at 20480 x 20480 with 180 classes unless the row says otherwise.

| | Reads | Bytes over stored | Solvers' processor seconds |
|---|---|---|---|
| The stack, with a worker lost after 25 s and an empty one in its place | 6,713 | 1.67 | 177 |
| The strips of 5 classes, the same after 15 s | 404 | 1.61 | 69 |
| Shards, before | 934 | 1.56 | 101 |
| Shards, now. Their order has not changed | 928 | 1.49 | 111 |
| COGs | 945 | 1.42 | 176 |
| COGs off the grid | 1,287 | 1.36 | 193 |
| Overlapping tiles of 16 bits with LZW | 1,816 | 1.96 | 430 |

The last is now the dearest layout, at 1.3 cents a gigapixel, of which 1.1 are processor time. We did not mend it.

**At its real size the stack gains far less.** A window of 4096 x 131072 pixels, in files of 365056 x 365056, took 16,879 reads on two nodes of two threads and 12 GiB, against 22,786 before. Round 1 with the submission took 11,444, where two panels of ten rows need 3,620 and the submission 1,400.
The store's log shows blocks that were fetched one by one for the first ten seconds. Probably tiles had been announced in another order than they ran in, while early blocks filled the room. Later rounds, with much sea, took 5,400.
Once tiles ran in the order of their announcement (8d90778e), one more run took only **6,176** until round 1 was saved, with the same digest. But its later rounds took 13,000, so the whole took 19,157. Most were for single blocks in rounds 9 to 11, and the job ended with round 9. Hardly a tile was lent. We did not find out why those blocks had no copies.

## Wrong guesses

- We expected the order alone to be the cure. It gave half of the stack's gain, and made its bytes worse, since a band of rows has a longer rim than a square.
- We took the short requests for strips to be a lack of room. They were the squares of 256.
- Scattered loans in rounds 5 and 6 still add 0.1 to 0.2 to the bytes of strips, though we raised their price twice. A row of 5 classes costs only half a second, which a slow node's tiles soon exceed.

## What is left

- **Two rows of tiles must fit in the scratch space,** or each tile fetches its strips again. That space is an eighth of the free disk and at most 16 GiB, which with 180 classes is a width of 90,000 pixels. So 80 gigapixels of 180 classes in one file of strips still cannot be solved. Uncompressed strips could be cut into ranges, but by arithmetic that takes 1 to 4 cents a gigapixel in requests.
- Uncompressed strips of 180 classes are 300 GB for a gigapixel with data. Whatever the order, 3 cents leave a node of eight cores no less than 0.5 GB a second to receive.
- **A stack's later rounds** can take twice the requests of its first, at 181 for each tile that wakes without a copy. Work beyond the job's last round pays that too.
- Compressed strips on a disk, resampled rasters, and updates of part of a map still run by number.
- A dry run still counts a stack's requests as for squares.
- The tiles that host the tree of cells are few only among consecutive numbers. So a huge job by rows counts every tile as a host, and may get smaller shards than it needs.
