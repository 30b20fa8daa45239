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
