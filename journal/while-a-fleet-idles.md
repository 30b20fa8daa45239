# While a fleet idles
<!-- Data in and out: What one process does before a job's first tile and after its last round, while all other cores wait -->

**The problem.** On [eight machines](a-country-on-rented-machines.md), a job spent 7.5 s on its submission and 19 s on publishing, most of it in chains of single requests. On [a thousand cores](the-main-job-on-a-thousand-cores.md) the map was not published at all.
We read the store's log of both runs, and of a small job on three local nodes: `tools/store.py --log` in front of MinIO, with 100 ms a request.

## What the large run showed

| Seconds after the last round | What happened | Cause | Change |
|---|---|---|---|
| 0 to 6 | No piece yet | 21 round trips, seven of them to try the store's conditions | [Below](#the-chains) |
| 6 to 24 | 98% of the 4,100 pieces | A usual slow piece waited 4.4 s for the store, and took 1.3 s to encode | None. See what is left |
| 24 to 36 | The last 2%, with gatherings of up to 18 s | One node had dropped its runners' outputs. It read 162 entries of about 31 logs 891 times, because its cache of 64 MB held a few shards and painters come in no order | Outputs that were read back for an ended job join the runners' own, which may take a sixth of the memory |
| 37 to 78 | The third page of a listing hung | MinIO's token named a cache on one of its machines. The two pages without such a name came at once | A page is asked for by the last key before it |
| 86 to 106 | The successor read each chunk's signature, and would have again for its commit | It had no receipts | A signature that has been read becomes a receipt |

- A store that ignores `start-after` shows that by giving an earlier key, and the token is then used as before. The cluster's own listings of logs and results now go the same way. Listings of a folder's entries still use tokens.
- A listing was cut into ranges only where all names on a page shared a digit, which the leaves' names seldom do. It is now also cut where a page spans at most three first digits.
- **A wrong guess:** that the successor made only 20 requests at a time. Its first 512 arrived within one second, and MinIO answered about 200 a second.
- We do not know why that node dropped its outputs. Its tiles took 1.1 GB, and the median node's 0.3, so it may have been short of spare memory for a moment.
- **Found by reading, and not measured:** each piece under way pinged its node twice a second, on a connection of its own. With 2,000 pieces that is up to 4,000 requests a second on the dealer's one thread. All requests for a node now share one ping.

The gains of these changes need the same fleet. None of them has been measured by itself.

## The chains

These are round trips of 100 ms in the trace of one job of 324 chunks. MinIO ignores the condition of a copy, so each file of metadata is put in place by an upload. S3 needs one request for that.

| Change | Saves | Where |
|---|---|---|
| The output was checked, and then checked again and claimed. The first check now comes only before an upload, or to explain an error | 9 | Submission |
| The conditions of uploads are tried beside the second try of the others | 2 | Submission |
| Placing needs only the condition of a put. A thread tries the others during the painting | 6 | Before the first piece |
| A writer who places chunks has two records in the log, and reads them at once. OUT is listed beside the search for earlier claims | 4 | Before it, and after the last |
| An upload of a small part leaves out two early looks, and makes two of its last three side by side. The look at its target stays last | 9 | The install |
| No second machine looks at a commit to a store, since all see the same | 3 | The end |

**One request in a hundred takes 2 s,** and a publisher makes about 300, each of which holds up the rest. So a node's children and a detached submission now hedge their looks, reads and listings, as readers of ranges did.
They hedge a small write only if its object is meant to stay: a record, a placed chunk or a leaf. A late first try would bring a draft's object back after the clearing up.

| Seven jobs of 21 megapixels each, with those slow requests | Submission | From the last round to `done` |
|---|---|---|
| Before | 3.9 s (3.5 to 7.8) | 14.4 s (10.8 to 18.6) |
| With all the changes | 2.7 s (2.5 to 5.9) | 8.8 s (7.1 to 11.7) |

Those are medians and ranges. The two clusters ran side by side on a machine that was overloaded six times, the old with a release build and the new with a quick one.
Without slow requests the two times were 3.3 and 9.9 s before, and 2.9 and 7.5 s after, in one run each. So the hedging gains about 3 s of the 5.6.

| Not taken | Why |
|---|---|
| Keep the store's conditions in the job's claim | It saves 20 writes. But the commit would trust what was true of the store hours or days before |
| Do not abort the uploads that this process has completed | Built, and taken back. It saved 2 round trips and 11 writes, but a test that kills a writer at every other request then had too few steps |
| Hedge the requests of an upload | A second beginning leaves an upload that nobody has noted. Where tags are random, a late part spoils the completion |
| Begin the uploads of all three ranks of metadata at once | It would save up to 8 more. The seeded histories make one request at a time, and would not cover it |

## A small job's writes

Only a long job's entries [waited for their round](the-price-of-a-write.md), so on a large fleet a job of 64 megapixels wrote a pack for nearly every shard and round. Now any job's do, for a sixth of its age or half a second.

| `seamline-sim time --watershed --store --core 3 --threads 8 --tile-micros 60000` | Writes before | After | Seconds before | After |
|---|---|---|---|---|
| `--nodes 8 --side 2048` | 75 | 66 | 1.1 | 1.0 |
| `--nodes 8 --side 8192` | 185 | 102 | 1.7 | 1.6 |
| `--nodes 4 --side 65536` | 294 | 280 | 43.1 | 42.6 |

The 64 results that follow such a job are unchanged.

## A correction, and the areas

These goals of [an update](an-update-that-costs-what-it-changes.md) had no figures for a Zarr. They are from `benches/corrections.py` with 601 pieces in a frame of 41 gigapixels, 100 ms a request and a quick build on a busy machine. `seamline areas` then ran three times on the same store.

| Map | Three named updates of one tile | Goal | `areas` | Goal |
|---|---|---|---|---|
| `.vrt` | 153 to 201 requests, 5.3 to 5.5 s | 300 and 10 s | 45 requests, 3.5 to 3.6 s | 2 s, **missed** |
| `.zarr` | 214 to 235 requests, 6.2 to 6.8 s | The same | 40 requests, 2.6 to 2.8 s | 2 s, **missed** |

`areas` computes for 0.6 s, and waits for the store for the rest. The frame of 8 terapixels is still unmeasured: even for one terapixel, the first job was refused since it wanted 172 GiB of disk.

## What is left

1. **Painting waits for the store.** A huge Zarr is written twice, as chunks and as [their originals](one-chunk-where-it-lies.md): 29 GB for 260 gigapixels, which that store took at 2 GB a second.
2. **The goal of 100 writes a gigapixel is missed for middling maps.** A piece takes a leaf, a pack if the map is huge, and its chunks. That is 48 a gigapixel in the large run, but about 110 at 16 gigapixels, whose chunks are 4,096 pixels wide. Chunks of 8,192 would halve that, but a reader of one pixel would inflate 64 MiB, and published maps would no longer match their updates' chunks.
3. **About 5 s of single requests remain with MinIO,** of which 2.1 are the three ranks of metadata. So publishing takes over a tenth of any job that is shorter than a few minutes.
4. A job that is cancelled with only round 0 saved still writes a result for each shard, which was 60,000 at 8 terapixels. Recovery and migration expect the results of any job that has a round.
5. A painter reads the map's log after each write of over half a second, which made six reads a piece. They cost 0.004 cents a gigapixel.
