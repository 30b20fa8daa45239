# Reading each object once
<!-- Data in and out: What a node keeps of its input, when it has room for a tenth of it -->

**The problem.** A fleet on one machine wrote 75 GB for 8.8 GB of input, and died of a full disk. On 400 nodes the input was read 4.2 times, and the store's 5,500 requests a second kept half of the cores idle.
At the target a node reads 4.5 GB, and has 3 GiB of memory and 1 GiB of disk.

The machine was overloaded three to eight times, so the counts here are exact for their run, and processor times are good to about a fifth. Each is a single run.

## The full disk

One thread on the watershed of 16384² x 180, which has 1.15 GB, wrote 3.1 GB to the scratch space. Each process allowed itself a quarter of what was free when it began.

| Limit | Why, or why not |
|---|---|
| A fixed part of `--disk`, taken from what jobs may save | Jobs would be refused for the sake of a cache |
| A floor of free space | No one size suits disks of 8 GiB and of 10 TB |
| **Half of `--disk` less what is saved, and an eighth of what is free now** | Chosen. With n processes, 8/(n + 8) of the room stays free, and all of them shrink as saved data grows. A thread looks ten times a second, since an idle process must give way too |

A reader that gets no room decodes into memory, where it used to fail its job.

## What is asked for again

We traced every visit and decode of that job.

- 364 of 2,736 tiles read a second time, and none a third. They lie in a fifth of the chunks. **All had said that they would return**, as had 154 that did not. So the copy of every chunk, made for tiles that wake unforeseen, had served nothing.
- Round 1 alone decoded 852 of 684 chunks, on one thread.
- The cache was full of the dead: a guide's block was never spent, and a strip brought a spent cell back to life. That is what was spilled.

| What a returning tile could keep | Bytes a pixel, sea to town | |
|---|---|---|
| Its planes and edges | 12 to 47 | Kept while there is room, and dropped first |
| Planes without their zeros, and the guide's pixels | 6 to 18, estimated | Not built |
| **The chunks as they were fetched** | 1.9 to 13 | Chosen. They need no encoder, and serve every layout. Only these go to disk |

## What each change gained

Bytes read over bytes stored, for one process and a store at 100 ms. The guide's sample is included, which was about 0.1 in the first two rows.

| Change | Job | Ratio |
|---|---|---|
| Blocks go when they are spent, but for a frame of one pixel. A copy goes with its decoded block | 16384², 2 threads, 1.5 GiB | 2.3 to 2.4 |
| A copy outlives a block that is pushed out unread | The same, 1 thread, 3 GiB | 1.23 |
| Tiles of 512. Later visits take their seams' strengths from the borders, and so need 2 objects in place of 18 | 12288², 3 threads, 4 GiB | 1.22 |
| First visits do so too, and announce no strip whose guess a neighbour has left | The same | **1.04**, with 19 MB written in all |

The first two rows differ in their jobs, so they do not show that change by itself. The last one was found by logging the store's requests in order: every tile had its finished neighbours fetched again, and never read them.

A strip still needs the chunk beyond each seam, so an area of k x k chunks on one node reads 1 + 4/k. To send margins in the borders instead would log about 300 KB a tile, by estimate. Compact areas are the scheduler's part.

## A store that refuses

On 400 nodes 60% of the requests were repeats after a 503, though each waited before its repeat. A window as in TCP, which loses one request for a refusal and gains a twentieth for an answer, brought that to between 5% and 10%. We chose it over a rate that is halved, which scattered errors would have driven to its floor.

## Processor time

With the first of those changes, all but the solver was 28% of a job with five classes and 26% with 180: about 45 and 110 ns a pixel, without the making of costs from planes. On the survey it was 26%, of which zstd is a third. No other part is over 4%.
To find holes from the planes that are kept, and to collect those in slabs of one size, took that step from 6.9% to 3.6%. A whole job's time did not show it above the noise. Clearing fresh pages is another 8% of a small job.

## Wrong guesses and mistakes

- We took every second decode as a sign that more spent blocks should be kept. But most came from blocks that were pushed out unread, so the spent ones took a third of the cache for nothing. Now only a block that had been spent counts.
- A pattern's folder is now listed in ranges side by side. The first version left out the folders in it, and so hid an output's kept versions. It was merged without running the tests that show this at once.
- The strengths in the borders are those of the whole model, but we handed them to the innermost grid. A legend's rules then rescaled them again, which gave a wrong model or failed the job. The rules' own tests passed, and a fuzzer found it.
- Opening 80,000 files was thought to take 159 s. That was the load of the machine: before any change it took 27 s on four shared cores, and 60 s at a worse moment.

## A hint that came too late
A reader that found no hint for its block fetched it by itself, and another thread could announce the block a moment later. A test that counts a shard's requests then saw one too many in 10 runs of 40, on a busy machine. A reader now says that the block is coming before it looks for a hint, and the fetch that a hint starts checks that. None of 80 runs had the extra request.

## Ten times the input

A U-Net's logits in a TIFF of strips were said to be read ten times. `strace` showed that the files were read 1.16 times, and that 825 MiB came from the scratch space. A raster without blocks had asked for no cache, so the planes of each tile that returned went through the disk.
A stored raster now asks for room for its planes, up to 256 MiB. That job then wrote nothing to the scratch space, and read 1.26 times its input in all.

| One process and a store at 100 ms, overloaded five to seven times | Read over stored | Processor seconds |
|---|---|---|
| 12288² x 180, which took 1.10 times as long as from a disk | 1.10 | 32 |
| 4096² x 5 as plain, sharded and split Zarr | 1.01, 1.09, 1.04 | 2.2, 1.9, 2.0 |
| The same as one COG, and as abutting and overlapping ones | 1.05, 1.18, 1.06 | 2.1, 2.2, 1.9 |
