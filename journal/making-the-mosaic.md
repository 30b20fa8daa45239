# Making the mosaic
<!-- Data in and out: How to make 7 trillion scores on the clock -->

**The problem.** In the main job the scores are made on the clock: 4 x 10^10 pixels, each with 16 features and 180
scores. The plain twin, a pixel at a time as in `tools/mosaic.py`, takes about 1,000 ns a pixel. That is several times what we
meant to spend on solving, and the solver reads some pixels more than once. The aim was 50 ns.

All figures are ns a pixel on one thread of a shared Xeon with AVX-512, the median of five passes over
`mosaic:1024x1024` (plain: 256 x 256). The host was busy, and AVX-512 runs differed by up to 40%. To repeat them:

    SEAMLINE_ISA=avx2 cargo run --release -p seamline-io --example read_speed

| Kernel | 16 x 256 | 256 x 16 | 16 x 16 | 256 x 256 |
|---|---|---|---|---|
| plain | 1,202 | 1,006 | 1,002 | 944 |
| portable (SSE2 here) | 233 | 240 | 245 | 249 |
| AVX2, first version | 73 | 84 | 88 | 77 |
| AVX2 | 69 | 73 | 78 | 74 |
| AVX-512 with VNNI, first version | 29 | 37 | 41 | 29 |
| **AVX-512 with VNNI** | **28** | **30** | **35** | **27** |

So making a pixel costs half of what reading it from the page cache does (57 ns with `dd`). AVX2 misses the aim.

## What made the difference

- **Hash once for eight pixels.** The plain twin works out 48 hashes a pixel, and only the four of the grain belong to
  the pixel. Eight pixels of a row share their blotch corners, their district and their nine candidate sites.
- **Features in 16 bits.** The one product that does not fit, error times noise, splits exactly into the noise's whole
  sixteenths and the rest. So there is no slow path for large `noise`.
- **One source for the features.** They are loops of fixed length, inlined into a function for each instruction set.
  Only the classifier has intrinsics, since the compiler will not find `vpdpbusd`.
- **No shuffles in the classifier.** Weights are stored in the order that undoes the interleaving of `packs`. The last
  block of labels overlaps the one before it, so 180 needs no masked store. That is 48 products, 12 shifts, 6 packs and
  6 stores a pixel.

## A wrong guess

We expected the classifier to be nearly all of the time. In the profile of the first version it was 45%, and finding
the nearest site was 23%: the compiler had made a tangle of scalar multiplications and
blends out of it. Distances less their common term are linear in the row, so each cell now keeps its 72 keys
and adds a step to them. That gained little on wide patches, and 6 to 10 ns on narrow ones.

## Not built

- **Bytes in AVX2.** `vpmaddubsw` saturates at 32,767, and two of our products can reach 40,800. Splitting features
  into halves of four bits avoids that, but takes as many instructions as the 16-bit products that we use. (The portable
  kernel does split them, since it then needs only 16-bit lanes.)
- **Sharing a family's part of the weights** among its 15 labels would save AVX2 about a quarter of its instructions,
  by our count. It would make the kernel much harder to read, for processors that the main job has not run on.

## How we know that it is right

A property test holds each kernel against the plain twin, for any seed, noise and origin, and for patches down to one
pixel. The fastest kernel is held against `tools/mosaic.py` in six windows, out to row 4,294,967,000. The portable
kernel has not been run on an ARM processor.
