# A rest for sixteen bits
<!-- Data in and out: Why probabilities from 1 to 10,000 cost three times as much as bytes, and how planes leave out their least -->

## The problem

Of all layouts, tiles of 16 bits cost the most processor time: 2.4 cents a gigapixel with 180 classes, where the same classes in bytes cost 0.5. [They became dense floats](decoding-at-the-codecs-speed.md), of 720 bytes a pixel. No function had more than 14% of the profile, since every step from the copy to the hash paid for that size.
Bytes leave out a plane that is all 0. But these files hold 1 for a class without a chance, and 0 may still occur.

## The options

| | Why not |
|---|---|
| Planes of 16 bits with a table | A fourth kind of values in every reader of planes, and 1 would still not be the least |
| Floats with a floor for the whole raster, such as ln 1 | A single 0 lies below it, and the sums of terms rely on no label lying below those out of play. Files from 0 up would need another floor, which only a sample could choose |
| A floor for each block | A block that is stitched from others would need all their labels again, and its hash would depend on how the file is cut |
| **Each pixel's least value, in a plane of its own** | Chosen. It was the only one that was built |

## The decision

The *rest* is the plane of the label after the last, and a value that is absent stands for it. So gathering, stitching, holes, pins, hashes and the scratch space treat it like any plane, and only `Logits` and `Costs` know of it. It needs no guess, and does not depend on the cut.
Where a file gives its bands, they are compared with the least as they are stored, and only the others become floats.

| `lzw16` at 4096 x 4096, three threads | Processor seconds | Cents a Gpx for those | Peak MiB |
|---|---|---|---|
| Dense | 40.1 | 2.38 | 7,002 |
| With a rest | 15.9 | 0.94 | 1,424 |

These are single runs of the `quick` profile on a busy machine, with the same digest. The yardstick's 16 bits are widened bytes, so three quarters of their planes vanish. A network's own 16 bits resolve more classes, and will gain less.

## What is left

LZW has 14% of the job now, and copies 19%: from the block into a stripe, through the transposition, and into the reader's own bands. Where files overlap, all bands still become floats first.
