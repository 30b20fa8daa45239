# Manifests that keep sums
<!-- Data in and out: How a Zarr of 61 million chunks is pinned without holding, sorting or uploading a stamp for each -->

## The problem

A [manifest](a-manifest-of-the-input.md) had a stamp for every file. For 8 terapixels with a guide, which are 61 million chunks, the client held and sorted them all in 5 GiB, and every core node and the store got 509 MiB of blobs. The map's proof then needed an entry for each chunk, in one object. If those entries were not ready within 10 s, they were left out without a word, and the next update read everything.

Three things must stay true. A chunk that is replaced, removed or added after the submission ends the job. No bit of the answer depends on who has listed a chunk, or when. And small inputs get no slower.

## The options

| | How | Why not |
|---|---|---|
| Pin by the clock | Nobody lists at first. A worker lists what it reaches, and takes any object that is newer than the job for a change | A chunk that is *deleted* before it is reached leaves no trace, so the map would depend on when it was reached. S3 also dates a multipart upload by its start, and brings an older version back with its old date |
| The first worker pins | It records its part by a conditional write, and all others take that | The same hole before the first listing. It also needs a new kind of durable record, and the job would begin without a coverage to deal tiles by |
| Smaller stamps | Four bytes a file in dense arrays, with no sort | 244 MB on the client, on each core node and in the store, and ten times that for the next target |
| **Sums** | One listing at the submission, of which only a sum for each 512 files is kept. Whoever reads a file lists those 512, and compares the sum | Chosen |

A deletion can be noticed only if somebody has seen the file before the job began. So one listing before the admission cannot be avoided, and the design makes it cheap instead.

## The decision

A *strip* is 512 neighbouring files of one row and one layer, which one request can list. For each strip the manifest has a bit for every file that is there, and the sum of a hash of each file's place and stamp.

- **A sum needs no order.** Pages are added as they come, from any thread, and are then dropped.
- **The bits keep empty land free.** Whether a tile has data is still known without a request.
- **A reader lists a strip when it first fetches from it,** on the thread that reads ahead. If the sum fits, that listing has the stamps of the submission, whoever made it and whenever. Each file is then held to its stamp as before.
- **A chunk that appears** changes the sum. One absent file of each strip is a sentinel, whose reader lists the strip, so that holds for empty strips too.
- **The proof keeps the strips' sums,** so an update reads the strips that differ.

An array of up to a million files keeps a stamp for each, as before. That takes at most 10 MB, needs no second listing, lets an update read a single chunk, and keeps the versions that 0.5.0 has recorded. `SEAMLINE_SINGLY_PINNED_FILES` moves that limit, and the tests use it to send small arrays down the other path.

## Making the one listing cheap

| Change | What it removes |
|---|---|
| Pages go into sums, and are dropped | The lists and the sorts of all files, and with them about 4 GiB |
| `store::pages` reads an ordinary page by searching for its four fields. Any other page is left to `object_store` | Most of the general XML parser's time |
| A chunk's name is matched against a template | Spelling each name again to compare it |
| Up to 256 ranges of names are listed at once, and not 64 | At 100 ms a page, 31,000 pages of one array in 64 ranges cannot take under 48 s |
| Pages are taken from a queue by a few threads | A thread for each range, which cost over 2 MiB |
| A listing can keep to a range of names | All other columns of a row, for a window or a strip |

The changes were measured only together, but for the threads.

## Measured

A dry run in one process of 2,899,968 x 4,599,808 pixels of five classes with a guide, which are 61.1 million chunks, from the server of `tools/store.py` forked into 12 processes, at 100 ms a request. The old program is a release build, and the new one has the profile `quick`.

| | Load on 32 cores | Seconds | Processor seconds | Peak MiB | Listings |
|---|---|---|---|---|---|
| 0.5.0 | About 100 | 316 | 331 | 5,222 | 62,413 |
| Sums, with a thread for each range; stopped after two minutes | About 480 | | | Over 1,400 | |
| Now | About 300 | 442 | 105 | 568 | 66,702 |
| Now | About 120 | 165 | 105 | 574 | 64,997 |

**The target of 1 GiB is met. That of 30 s is not shown.** The machine was overloaded, and the stand-in needs several hundred processor seconds of its own for these pages, so the wall times say little. By arithmetic, 65,000 pages in 512 ranges take 13 s, and so do 105 processor seconds on eight cores. A submission to a cluster, and the time until its first tile, were not measured at this size.

## Wrong guesses

- The listing seemed to be bound by the client's processors. With 128 ranges it was bound by the round trips as well.
- Threads that only wait seemed free. With transparent huge pages, 558 of them held 1.1 GiB.
- The first design had readers list a strip to learn which files it has. Every search for a sample would then have made hundreds of listings in turn, so the manifest keeps the bits.

## What is left

- **One process still makes the first listing.** That is about 15 GB of XML for 8 terapixels. Sums add, so it can be dealt out: the client would ask each node for the strips of some rows, as it deals the pieces of a map, and check nothing but that every row has been answered once. The job's description would be the same, whoever had listed.
- **The readers' listings cost money.** A strip's request is priced like 12 reads, a worker's stretch cuts strips, and the first 1,000 columns sort among all others, so their strips list a whole row. We estimate 5% on top of the reads, and have not measured it. Strips cut along the order of the names would take one page each.
- **A mosaic of 426,000 COGs is unchanged:** a request for each file, and 3.6 GiB. A VRT could be pinned from a listing of its folders, with a sum for each square, and each header checked when it is first read, as `Mosaic::touching` does beyond a window. What is now settled from all headers would have to be declared from a sample and then enforced on every file: the names of the bands, the alpha bands and the memory for reading. The VRT's sources would have to go into parts as they are parsed. A pattern cannot be had so, since only its headers say where its files lie.
- **A window still pins all** of a pattern, of its pins, of an area's mask and of an earlier map.
- **An update lists the whole input again,** unless its user can name what has changed.
- Each core node still copies a manifest's parts to the store one at a time. For 8 terapixels an array now has at most 15 parts, where the two had 384.
