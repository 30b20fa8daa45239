# A manifest of the input
<!-- Data in and out: How to notice every change of a huge input without every node listing it -->

## The problem

A job must end if its input changes, so a Zarr's chunks were listed whenever it was opened, and the listing compared with a hash in the job's description.
One process made 9 listings, and 400 nodes made 31,000, during which all cores idled for 43 s. At a million pixels a side, a dry run took 29 minutes, even for a window.
A mosaic carried each file's version in the description, which has at most 1 MiB. So 80,000 files were refused, after 145 s.

## The decision

One process lists the input, once. What it finds is the *manifest*, cut into parts by region, each named by the hash of its content.
A small one travels in the description. The parts of a large one are blobs, and a node fetches those that it reads. Two manifests differ where their parts' names do.

| Question | Answer | Not taken |
|---|---|---|
| How to list quickly, when each page follows from the last | A range of names whose page is full is cut, at names guessed from that page. Up to 64 ranges run side by side | A listing for each row of chunks suits only Zarr, and wastes requests on short rows |
| How to notice a chunk that *appears* | One absent chunk in each row is a *sentinel*. Its reader lists the row, and counts | A request for each absent chunk makes the sea as dear as the land. No check would lose a change that was noticed before |
| What a window pins | The files within 512 pixels of it, asked for one by one if they are few | The whole array, which was nearly all of a window's time |
| How to find a mosaic's sidecars | By one listing of a crowded folder | Three requests for each file, nearly all in vain |
| Where there is no data | A *coverage* of at most 256 x 256 cells is in the description, for painters. Readers ask the manifest itself | |

A part that the cluster has lost is made again from the store, and must have its old name.

## Reading ahead

Eight threads read ahead, dropped hints after 100 ms, and did nothing for shards or for bands in separate chunks. Now every layout announces its blocks to one queue, which is limited by
the bytes on their way or waiting: a third of the cache. That needs no guess at the store's delay or the solver's speed. A shard's index is read once, where 64 chunks took 243 requests.

## Measured

`benches/object_store.py`, at 100 ms a request, each once. The machine was overloaded four to eight times, so only counts and processor times mean much.

| | Before | Now | Aim |
|---|---|---|---|
| A 512² window of a million pixels a side, published in the store | As the next row, by estimate | 2.8 s | 3 s |
| A dry run of all of that | 1,737 s; 26,733 listings | 39 s; 4,989 listings. 29 s of processor, with its sample, and 21 in the store | 30 s: **missed** |
| A dry run of 40,000 + 40,000 files | Refused | 159 s; 86,818 requests, 30 s of processor, a peak of 2 GiB | 30 s: **missed** |
| Bytes read over bytes stored, 8192² x 180, in one process | 5 to 8.5 | 2.18 | 1.25: **missed** |
| The same at 4096² x 5, in six layouts | | 1.28 to 1.42 | |
| Processor time of those six from the store: plain, sharded and split Zarr, a COG, abutting and overlapping VRTs | | 3.4 to 4.6 s | Within 1.5 times |

Where the 2.18 comes from is not known. Later visits, the samples, and blocks that were fetched ahead and dropped as stale on a starved machine are the candidates.
The store against a disk at 32768² has not been measured.

## What went wrong

- The samples of a window's job lie outside what it has pinned. A chunk that was absent there was asked for twice: ahead, and again by one of four readers. Keeping that answer took the window from 4.8 s to 2.8.
- The first mosaic of the benchmark had files of 16 pixels, so each tile of the dry run's sample opened hundreds. It measured nothing that a user has.

## The target's submission

It took 25 s, in which the submitting machine made 114 requests a second. That is all that the benchmark allows one machine of fifty, and two million objects are 2,161 pages at the most that S3 puts on one.
With the whole rate, the listing was done after about 16 s on an overloaded machine, in 10 s of the client's processors and 8 of the stand-in's one thread. To deal the listing to the nodes would gain only against the benchmark's way of sharing the rate, and was not built.

`seamline audit` listed all of it again. It now pins only what its replay can reach, which is a tile for each round.

## What is left

- For `--pins`, a window still pins the whole raster. [A later page](manifests-that-keep-sums.md) has what became of very large inputs.
- A submission opens its model five times in a row, at a round trip each.
