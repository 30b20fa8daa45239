# Each pixel once
<!-- Data in and out: How a fleet publishes a terapixel with fewer bytes, fewer writes and less waiting -->

**The problem.** [A terapixel](the-main-job-on-a-thousand-cores.md#after-a-terapixel) took 85 s to publish from 125 machines. The store got about 110 GB, at about 2 GB a second, and the cores idled for 61% of the time.

## The second copy goes

Half of those bytes were *originals*: a copy of every chunk, without which an update could not [overwrite one chunk where it lay](one-chunk-where-it-lies.md). That patch also gave an open reader [a mixture](bugs/PB14-one-patch-gave-a-mixture.md).

| Option | Verdict |
|---|---|
| Make the originals at the first update | The first patch costs as much as a copy, the mixture stays, and a case is added |
| Keep hashes in their place | They tell that a chunk was edited, and cannot bring the parent back. The tags tell that already |
| **No patch** | Chosen. It removes code, and the mixture |

What 0.6.0 has left is still read: a patch that waits for its install, and the version that it has replaced. A store in that state is a fixture of the seeded histories.
An update drops the packs, and so copies the parent's proof out of their folder once. Otherwise 0.6.0 could patch that version later, and restore it from packs that are out of date.

### What an update now costs

An update of one chunk copies all chunks through one process, and the store copies the old ones to the kept version. A `.vrt` still costs what it changes.

| `benches/corrections.py --ending zarr`, with 601 nearly blank chunks, on a busy machine | Requests | Seconds |
|---|---:|---:|
| A patch, as [measured then](one-chunk-where-it-lies.md#measured) | 215 to 235 | 6.6 to 7.1 |
| A copy, in two runs | 3,900 and 4,537 | 19 and 22 |

For a terapixel that would be about 110,000 requests, and 50 GB each way through one process. We have not run that.

## A Deflate that knows the row above

A label nearly always repeats the one to its left or above. libdeflate finds those through hash chains, which long runs fill with useless entries. These are the bytes and the milliseconds for one full chunk of the watershed, of 8,192 x 8,192 labels in 180 classes, on a busy machine.

| Encoder | Bytes | ms |
|---|---:|---:|
| libdeflate at level 1 | 5,801,000 | 410 |
| At level 5, as before | 4,420,000 | 480 |
| At level 9 | 3,583,000 | 3,840 |
| Zstandard at level 1, which has no room for our signature | 4,467,000 | 120 |
| Only runs, by zlib's `Z_RLE` | 5,065,000 | 310 |
| **Runs, and the row above where it tells the starts of two runs** | **3,747,000** | **130 to 190** |
| The same with that row shifted by up to four pixels, estimated from the entropy | 3,704,000 | 290 |
| With three rows | 3,770,000 | 640 |

**A wrong guess:** that no encoder could gain bytes. The row's distance costs 11 extra bits, as much as a whole run, so I expected only the time to fall. But a row repeats long stretches of the one above, and the chains miss those.

No library takes matches from its caller, so `raster::write::deflate` also writes the blocks. Codes of 16 bits and floats still go through libdeflate.

| Other labels | Bytes, against level 5 | Times as quick |
|---|---:|---:|
| Blocks of 512, as in a `.tif`, which had level 6 | 0.79 | 3.1 |
| The same map in five classes | 0.74 | 7.8 |
| A blank chunk | 0.98 | 5.6 |
| Blank blocks of 512 | 1.53, which is 150 bytes more for each | 9 |
| Noise | 1.00 | 1.4 |

A pattern that repeats at another distance, such as a chessboard, would be larger than before. We have not measured one.

## The processor's time

One process of eight threads painted the saved result of `mosaic:24576x24576` on a fresh seed. Old and new ran by turns on a quiet machine, four or five times each. These are medians of the user time, with their ranges.

| Change | ns a pixel before | After | Bytes |
|---|---|---|---|
| The new Deflate, to a `.zarr` | 18.3 (17.8 to 18.5) | 12.8 (12.0 to 13.1) | 9% fewer |
| The same to a `.tif` | 25.8 (25.2 to 26.6) | 16.2 (15.2 to 16.4) | 0.5% more |
| Seams on whole vectors, one edge at a time | 12.6 (12.2 to 13.8) | 11.5 (11.2 to 12.0) | The same leaves |

So the made-up mosaic gains fewer bytes than the watershed. The 40 ns of earlier pages were measured on a crowded machine, and rented machines took 16.
The seams' loops ran over 180 labels, which left a scalar tail in each, and both ends were unpacked whole. I had expected twice that gain.

## Who paints what

| Change | Why | Its own gain |
|---|---|---|
| A piece goes to the node that serves its middle tile, and a node that runs out takes from the longest line | Nearly every output crossed the network | In the model of `backlog`'s test, under 5% of the pieces are painted elsewhere. Not measured on a fleet |
| A piece's last chunk is sent together with its leaf | A chunk of over 4 MB was waited for alone, and then the leaf | One wait for the store in place of two, by count |
| In a map of over 256 pieces, one in fifty may get a second try once it has taken 1.5 times the median | 1% of the writes took over 4.9 s | In that model, two tries that hang for a minute cost at most 4 s |
| A try that finds its own claim's chunk does not stage a copy | A second try would have written the chunk twice | By count |
| The squares of `polygons --cluster` get such tries too | One slow node held up the joining | See its test |
| Receipts are saved in pages of 1,024 items | A successor read the head of every chunk and leaf, 200 a second | It reads only those since the last page. That costs one write in 512 pieces |
| The publisher knows the head of the index that it has written | It listed all extras to learn that file's size | One of two such listings, and a read |

## Not taken

| Option | Why not |
|---|---|
| A painter takes its next piece while the last is being stored | With two pieces for a thread, the cores stay busy while a write takes less than an encoding. Beyond that the store is the limit, and more writes at once only take longer. By reasoning alone |
| Hedge the writes of chunks | A chunk of 4 MB is always late beside the usual answer. A second try at the piece also covers a slow node |
| Paint the settled pieces before the last round | A sleeping tile may wake, so a placed chunk could go stale, and its signature would not show that to a successor. And on eight machines the later rounds kept 88% of the cores busy |
| Chunks of 8,192 for maps under 524,288 pixels long | It would halve the writes of 32 gigapixels. But a publication that spans an upgrade would mix chunks of two sizes under the same names |
| Begin the uploads of all ranks of metadata at once | It saves about eight round trips, only where a store ignores the condition of a copy, and the seeded histories would not cover it |
| A quicker level for the coordinates | I had guessed a second for a terapixel. They take 0.2 s |

## What stands in the way

1. **The store's bytes.** A terapixel is now about 55 GB by extrapolation, which is 27 s at that rig's 2 GB a second. The cores need about 12 s.
2. **About 60 round trips in a row,** 14 before the first piece and 45 after the last, of which the metadata's uploads into MinIO are 24. Most of those are not hedged, and one in a hundred takes 2 s. On eight machines the publisher was alone for 9 s.
3. **The submission was not shortened.** It took 5.6 s on those machines: 2 s to list and sample the input, 1.3 s to check and claim the output, and 2 s for one slow request.
4. The commit still lists OUT and the extras, in ranges side by side, and its one record names every chunk in about 80 bytes.
