# Planes from the file to the solver
<!-- Data in and out: What a tile gets from a grid, and what it keeps of that -->

**The problem.** With 180 classes, 590 ns a pixel went to what surrounds the solver, and with five classes 165. A profile showed why. A Zarr chunk holds a plane for each class. We interleaved those, dropped the zeros, expanded them to 180 dense words a pixel, hashed those, and did it all again to score the labeling. Uploads were those dense words, and stopped at 147 megapixels.

All times here are from a machine of 32 cores at a load of 90 to 280, mostly from single runs. Take them to within a third. Counts of bytes are exact for their run.

## What a tile gets

| Option | Why, or why not |
|---|---|
| A faster expansion behind the dense patch | A prototype gained 7 to 9%. The interface was the cost |
| Each pixel's best few labels | It changes the model, and four cost 1.5 points of accuracy |
| Planes of 16-bit costs | The reader would have to know the solver's precision, and exact scoring would need a second read |
| **Planes of the model's own values** | Chosen. A block of 16 x 16 pixels has a plane for each label that is not 0 throughout: 15 of 180 on the watershed, and 3 of 5 |

So readers only supply values, and `planes::Costs` is the one quantiser. It gives the exact floor of each cost at any shift, for bytes as for floats, so the type changes no bit. For bytes that takes three tables in registers: the floor of a difference is the difference of the floors, less 1 if the fractions are in the other order, and a fraction's rank fits in a byte.

Sheets share their planes, so a tile that lines up with its cells copies nothing. A compressed Zarr chunk is decoded a band at a time, and its 45 MiB never exist.

With the old solver still reading dense patches, now made from planes, the digests stayed the same. That change by itself took a window of the watershed from 7.4 to 6.2 CPU seconds with five classes, and from 33.3 to 28.2 with 180.

`planes_speed`, on the watershed of 8192 x 8192, in ns for a pixel with data:

| Step | 5 classes | 180 |
|---|---|---|
| Fetching, decoding, planes and edges | 31 | 86 |
| Of which the edges, from a decoded guide | 7 | 8 |
| 16-bit costs of all labels in play | 2 | 6 |
| 32-bit costs of seven | 2 | 4 |
| Exact scoring and the hash | 3 | 5 |
| **In all** | **38** | **101** |

That leaves out the writing of the map. zstd is now the largest single part with 180 classes. We had planned a decoder of our own for its long runs of zeros, but the library's sequences took only about 25 ns when streamed, against the 60 to 100 that we had expected, so none was written.

## What a tile keeps

[Reading each object once](reading-each-object-once.md) has since replaced this.

Bytes fetched over bytes stored, for one process with 1 GiB on the watershed of 16384 x 16384 with five classes. Each row adds to the one before.

| | Ratio |
|---|---|
| A tile that expects another visit keeps its planes with their edges, in memory or else on disk | 4.79 |
| A chunk from a store is copied to the scratch space when it is decoded | 2.17 |
| It is copied as soon as it is fetched | **1.17** |

We had guessed that the first would do. But many tiles wake unforeseen, and each then needs a chunk of four tiles, the guide's, and those of the guide's neighbours. Such a tile still decodes again. To write every tile's planes would spare that, but would take about 15 GB on each of 400 nodes, where the chunks take 4.5.

We then lost chunks that had been read ahead and were dropped as stale on a slow machine. What remains is the guide's sample, which is part of the model and touches up to 256 chunks. It is a fixed cost, so a smaller raster has a higher ratio: at 8192 x 8192 the sample alone reads the whole guide.

## Learned weights

CPU seconds for 2048 x 2048 pixels of `benches/real_jobs.py`, with the new solver in all rows but the first:

| | Dubai, 5 classes | 180 classes |
|---|---|---|
| Release 0.3.0 | 20.0 | 14.3 |
| Scores as planes, by rows of 128 pixels | 5.5 | 23.1 |
| By squares, with the hidden units in the cache; dense patches from the planes in hand | 3.5 | 15.7 |
| Windows that reuse their memory, and features stored plane by plane | 2.8 | Not run |

The last three rows have the same digests. The products stay in floats, in a fixed order. Integers would change the model as it is given, and the profile showed waits for memory and not for arithmetic. We had suspected the serial sample that checks an image against the weights, but a whole job on a window of 64 x 64 takes 0.12 s.

**180 classes miss their aim of 0.4 by far.** Their planes take 720 bytes a pixel, which are written, hashed and read through main memory, and many tiles then turn to the older kernel too. The next design to try keeps the 17 features as the planes, and makes a label's scores when a block asks for them. To drop the labels that are out of reach was rejected, since a labeling that used one could not be scored.

## What failed

- Planes of floats are twice as large as the old scores, so a job that had fitted in 128 MiB was refused. Cells now go to the cache one at a time. A block's last cells then pushed out the one that was being read, and without scratch space the block was decoded for every patch. So the cache never drops the four cells that a tile read last.
- An upload's size is now an estimate from 16 windows. A fixed margin of a quarter was too much for even data, so it follows the sample's spread.
- Folders of doubles, and tiles on the older kernel, still pass through costs of 13 significant bits.

A job on 40 classes of floats under `--memory 128MiB` peaked at 186 MB, since each of its cells has 10.7 MB. The first guess was the four cells that a tile may hold beyond the cache's limit. To bound those by what admission had counted gained nearly nothing by itself: 182 MB.
A profile of page faults showed that a strip over a seam held all six cells that it touches. It now copies its own part of a large cell, and the peak is 90 MB.
