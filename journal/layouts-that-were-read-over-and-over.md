# Layouts that were read over and over
<!-- Data in and out: Why tiny files, huge tiles and overlapping files took minutes, and what a stack and an empty frame cost -->

A tester of formats had left three small inputs that took minutes. We made each again, profiled it, and mended what the profile showed. "Before" is the release build of d42540d8, and the others have the `quick` profile. **The machine was overloaded two to three times, so we give processor seconds and requests.** Each figure is one run, and the digests agreed wherever both runs ended.

## Tiny files

These are GeoTIFFs of five classes on a disk, labelled with two threads.

| Each row adds | 2,500 files of 16 x 16 | 40,000 files of 4 x 4 |
|---|---|---|
| Before | 8.3 s | Stopped after 253 s, in round 1 |
| An index whose cells are as small as the files | 6.6 s | Stopped after 46 s, in round 1 |
| Tiny files are no blocks, and a hint opens few | **2.4 s** | **21 s** |

The tester had guessed that files were opened again and again. That was the second cause. The first was the mosaic's index, whose cells had 1,024 pixels a side: finding the file under one pixel looked at all 40,000, and took two thirds of the time. We stopped the second row's run too early to tell what the index gains alone, but its share of the profile was gone.

Each file was also a block of its own, with its own planes, so a tile opened its 4,096 files to find the blocks, to hint at them and to read them, through 48 slots. Files of up to 64 x 64 pixels are now read as parts of a square of 256. What is left is about three openings for each file, and so grows with their number.

In a store, to open such a file is to fetch it, so 64 are opened side by side. With 30 ms for a request, the 2,500 files took 6,001 requests. Before, they had taken 10,138 when they were stopped at a tenth of round 1.

## Huge stored tiles

A tile that is over 1,024 pixels long waits in the scratch space. **The trouble was not too little space, but room for just one or two such tiles.** Where files meet, each stripe of 16 rows needs several, and they pushed each other out while the memory stood empty. A huge block that has been pushed out now tries the memory next, and then the scratch space again.

These are the requests for ten overlapping files with one tile of 85 MB each, with two threads and 700 MiB:

| Scratch space | Before | Now |
|---|---|---|
| 1 GiB | 38 | Not run |
| 128 MiB | 169 | 51 |
| 64 MiB | 265 when it was stopped | 62 |
| 8 MiB, which takes no tile | 53 | Not run |

"Before" here is the build with the changes above. Where the memory and the scratch space together hold fewer tiles than meet in a corner, they still push each other out.

## A dry run on overlapping files

The look at the scores read one row of 256 pixels at a time, since 180 floats of those fill the processor's cache. A row crossed more blocks of 47 MB than `--memory 450MiB` could keep, so every row decoded them again. In a mosaic it now reads as many rows as a quarter of a block's memory holds, and sees the pixels in the same order.
With 32 files the dry run took 5.5 s. Before, it was stopped after 27.

## A stack of 180 files

Its 9.1 cents a gigapixel were measured before [tiles ran by rows](tiles-in-the-order-of-their-files.md). So we first counted the requests of d42540d8 again, with the store at 100 ms.

| Job | Gigapixels with data | Reads of the scores and the guide | Cents a gigapixel for those |
|---|---|---|---|
| 24576 x 24576, four nodes of two threads | 0.37 | 665 to submit, 4,559 in round 1, hardly any later | 0.57 |
| A window of 3072 x 131072 in files of 365056 x 365056, one process | 0.40 | 3,560, of which 2,350 in the first ten seconds | 0.35 |

Once it is under way, a row of a panel takes its 181 requests and no more. The rest is the opening of the files, the first rows, and on the cluster about 1,300 requests in the ten seconds in which the last tiles were shared out. **We had expected reads to be the gap, and they are now a fifth of the goal.** The cluster read 1.45 times the stored bytes, with shares of only twelve rows of blocks.

With 2c16f4da, which also has the scout and the new hand-overs, that cluster's job gave the same digest. But it took 5,701 reads of its input in place of 5,224, and **1.65 times the bytes.** About 2,100 of the reads came in the last third of round 1. It is one run on each side, and we did not find out which change did it, if any.

The processor time showed something else. A sixth of it went into keeping lists, because each tile on or beside a block hinted at it, and each hint went to all 180 files. A stack now ignores a hint that it has had within the last second. On a window of 1024 x 32768, the samples in the reader's lists, locks and caches fell from 3.4 s to 2.3. The whole runs took 20 and 23 s, and the second spent 3.5 s of that in the kernel, on fresh pages. So the job as a whole is not shown to be quicker.
Inflating takes another sixth. Two thirds of the chunks are blank or nearly so, and we did not try to tell those without inflating them.

## An almost empty frame

Three nodes of two threads labelled frames with data in one chunk of 4,096, and published each map to a store. This was before publishing was redesigned.

| Tiles | Seconds | The nodes' processor time | Reads | Listings | Writes |
|---|---|---|---|---|---|
| 1.05 million | 31 | 39 s | 315 | 557 | 392 |
| 4.2 million | 74 | 143 s | 1,010 | 1,104 | 1,040 |

So an empty tile costs 34 µs, and the listings are about one for each row of chunks. By that rate the 51 million tiles of 8 terapixels would take half a core-hour, or about 1 cent, and their listings about 3 cents. **We did not run that frame,** and did not measure its memory or its logs.
The profile is flat: no function has 4%, and the time is spread over making, passing and sealing each tile's record. So we changed nothing. Only [leaving such tiles out of the runtime](tiles-without-data.md) would remove it.

[Strips that are too wide](bugs/KN30-strips-too-wide-to-keep.md) have a page of their own.
