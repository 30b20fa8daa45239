# A stack at its real size
<!-- Data in and out: What 180 files of 80 gigapixels cost, and why small inputs had hidden all of it -->

## The problem

A stack of 180 files, one for each class, cost 28 cents a gigapixel on [the yardstick](a-yardstick-for-reading.md), where 2.2 are allowed. That input had 2.6 megapixels, and nearly all of its requests opened files. At 163 megapixels the same program took 1.84 cents.
Both figures mislead. In a small file the rows of blocks follow each other, so one request brings a whole sparse class. We served the stack at 365056 x 365056 pixels, which is 80 gigapixels with data, and found four faults that no small input shows.

Unless a section says otherwise, each figure is one run of the `quick` profile on an overloaded machine, with the store at 100 ms and 2 s for one request in a hundred. Counts are firmer than times.

## It could not be opened

Each file has 508,369 blocks, and so 6 MB of tables. The library parses all tables when it opens a file, and we reserved 16 bytes for each byte that it read. The job was refused with 8 GiB, and would have needed 70.

| Option | Outcome |
|---|---|
| Reserve what the tables really take | Still 1.5 GB on every node, and 1.1 GB to fetch before the first tile. Not built |
| Our own parser of directories | The library decodes JPEG and LERC from its own. Not built |
| **Hide long tables from the library, and read them by pages** | Its reads pass through us anyway, so an entry's count is set to 0 on the way. An image that the library must decode is parsed again with its tables |

A page has 16,384 entries, and waits in the cache. A node then fetches about 0.4 MB of each file's tables, and no overview's. The price is that the longest block is no longer known, so a thread is admitted with twice a decoded block for it.
The first version asked the table whether a block was left out before it looked in the cache. A dry run's small cache had dropped the page by then, so 180 pages were fetched one after the other. Without that question the dry run fell from 38 s to 20.

## It could not be published

The stamps for the map's proof asked, for each square of the manifest and each file in it, which files lie beneath that whole file. That is 144 x 180 x 144 looks at parts, of which only 16 were kept. A window's job had converged, and was stopped after five minutes of that. Each file is now stamped once, and files with one rectangle share the look.

## Opening took four requests

Three of them looked for sidecars. We had meant to note in the manifest which files have any. But a file's stamp covers all that its sidecars say, so a node opens the file as if it had none, and looks only if the stamp then differs. That needs no new field. A sidecar that appears in a store during a job is no longer noticed by it, and its map is that of the input as it was pinned.
A listing costs as much as 12 reads, so the client now lists a folder from 5 files on, and not from 32. On 29 COGs and their guide, 176 of 839 requests had been such looks.

## Later rounds cost as much as the first

A tile that is read by itself takes 181 requests, which cost as much as 12 s of a core, for 0.1 s of work. These are a window of 20480 x 20480 pixels on two nodes of three threads and 20 GiB:

| | Requests until round 1 was saved | After that | Cents a Gpx for all |
|---|---|---|---|
| With paged tables only | Not told apart | 38,900 in all | 3.7 |
| With longer plans | 23,900 | 16,400 | 3.9 |
| With dearer loans, and the cache kept | 33,100 | 6,600 | 3.8 |
| With copies in spare memory, and fewer blocks dropped | 16,500 | 5,900 | 2.1 |
| With none dropped, as it is now | 16,700 | 4,200 | 2.0 |

The two nodes' speeds were far apart, and rounds overlap, so only the fourth row is surely a gain. About 4,000 of the requests are for the submission and for tables, and would not grow with the window. Processor time adds 0.5 cents, **so the goal of 2.2 is still missed on a cluster.** The three middle rows dropped passed blocks, which was a wrong guess.
We meant to time both programs in turns on a quiet machine, but its builds ran out of time.

- **Tiles that woke unexpectedly had no copies.** A stack's copies now stay in any memory that is spare.
- **Loans.** The sea wakes in rounds 3 to 8, and its tiles were lent a few at a time. A program now says what a tile's requests cost (`Needs::fetch_micros`), and a helper gets no range whose work is less. With one or two requests a tile nothing changes.
- **The cache shrank between tiles.** While no tile ran, it was held to the 1 GiB of readers outside a job. A tile's input is started just before that tile begins, so any idle moment could throw out the copies that were kept for later rounds. We saw it by pages of tables that were fetched five times on two nodes.
- **Runs were short.** A node planned with half of its tiles, up to 2,048, in a quarter of 2.4 GB. It now knows of 4,096 tiles, and wants 6 GiB more for a stack and 2 GiB more for shards and COGs. Beyond the half that may still go to another node, it takes only blocks of up to 64 KiB. Two thirds of these classes have under 2 kB a block.

Early blocks begin with 512 MiB and grow by what has been read. On eight machines the store's bandwidth had been the limit in the first half minute, with up to two thirds of the cores idle. For the same reason a tile is now due 20 delays ahead, and not 10. Neither change was measured by itself.

## Wrong guesses

- We took the reads of later rounds on eight machines for copies that a small cache had lost. The store's log showed that no node had fetched any of them before, but for hedges. They were loans of scattered tiles, at two requests each.
- **We tried to withdraw the hints of lent tiles without a message.** A tile counted as gone once 64 later ones had become due, and its early blocks were dropped. But tiles are announced as they become ready, and run by their numbers. So many were passed for the whole job, and their blocks were fetched and dropped again and again. Even when that happened only while room was short, one process read 648 megapixels of COGs 1.31 times, against 1.05. Without it they are read 1.05 times again, in 743 requests a gigapixel where they had taken 1,294.
- We expected empty blocks to matter. By arithmetic, 120 planes of zeros take 6 ms of a block's 130, so they are still inflated.

## What is left

- A node's share is about a square, and its tiles run in an order that halves it. So a run cannot be longer than the root of what waits. To deal and run by rows would cure that, and strips too.
- A node is still never told that a tile has gone elsewhere, so its early blocks stay until the round after the next. That takes a message through the helper and the child.
- **Strips are unchanged.** Each node still reads their whole width. With 180 classes, 80 gigapixels would be one file of 14 TB.
- A stack has no coverage, since its files store empty blocks too. So the leader deals it as if all had data.
- A mosaic of 400,000 COGs still takes a request for each file at its submission. At 5,500 a second that is 73 s, which idles a fleet for about 0.01 cents a gigapixel. We left it for that reason.
