# Bare cells, and where a pixel's time still goes
<!-- Labeling a grid: What it gained to give no planes to cells with one label, and what a rebuilt way from bytes to labels still lacks -->

**The problem.** A prototype without seams, holes, flat areas or records labeled five classes in a fifth of our time. The goal was 0.27 of 6020ab01's time with five classes, and 0.45 with 180. **Both are missed by far.** This page has what was built, and the profile for whoever goes on.

**Method.** The watershed of seed 4242 at 6144 x 6144, with 23.6 million pixels of data and `--tile 512`. Counts are exact. Times are sampled CPU nanoseconds a pixel, in an incremental build on a Xeon with AVX-512, at a load of 80 to 190 on 32 cores. One build's runs differed by a fifth, so **no change's own gain could be timed**, and only shares and counts are worth reading. The prototype itself took 73 ns here, on the same chunks, where it had taken 34.

## What was built
| Change | What it saves |
|---|---|
| A cell whose one label is the best everywhere is *bare*: it has no planes, weights, look or proof until a gap shows | 34% of all cells with five classes, and 20% with 180. The gap and the sweeps stay as they were |
| A seam's edge with multipliers of 0 needs no planes either | Without that, the quarter of a tile's cells on its rim could never be bare |
| Weights are read as a group is screened, and palettes are shared | One trip through memory, and most of the time for making palettes |
| A labeling is scored only where labels differ, and a block whose labels are all its best costs nothing | Edges: 3.1 ns to 1.2 |
| Holes are unpacked by a table, and found without the guide's edges | Reading besides decompression: 14 ns to 8 |
| The guide's edges are made in one pass, with the same bits | Its loop stays at about 6 ns |

## Counts
In multiples of the pixels with data. A *plane-sweep* is one sweep of one plane.

| | Cells | With planes | Planes | Plane-sweeps in windows | Later |
|---|---|---|---|---|---|
| 5 classes: ordinary tiles | 1.13 | 0.70 | 2.1 | 8.0 | 4.2 |
| Strips | 0.22 | 0.15 | 0.5 | 1.7 | 0.4 |
| Tiles with flat areas, twice each | 0.38 | 0.30 | 0.9 | 2.8 | 4.6 |
| 180 classes: ordinary tiles | 1.16 | 0.86 | 4.7 | 20.3 | 18.4 |
| Strips | 0.22 | 0.19 | 1.1 | 4.0 | 1.9 |
| Tiles with flat areas | 0.51 | 0.47 | 2.3 | 9.5 | 19.0 |

A plane-sweep took 1.3 to 1.5 ns, against the prototype's 0.74 on this machine. The sea is 8% of the data, and takes a third to two fifths of the sweeps.

| Before these changes | Screening | Sweeps | Proof | Rounding, moves | Flat areas | Seams | Copies, allocator | Reading, guide | Encoding |
|---|---|---|---|---|---|---|---|---|---|
| 5 classes | 35 | 31 | 20 | 19 | 14 | 6 | 28 | 33 | 11 |
| 180 classes | 95 | 116 | 37 | 44 | 29 | 48 | 64 | 96 | 18 |

## Timed against 0.5.0
Release builds of 6020ab01 and bd01ad25 took turns, three times each, on 32 cores of an AMD EPYC with AVX2 and no AVX-512, where we ran nothing else. The command was `benches/real_jobs.py watershed-5 watershed-180 --side 6144 --runs 1 --seed 271491`, with a fresh seed, four threads and the default tile. These are CPU nanoseconds for a pixel with data, for the whole command. They include every change between the two commits, so they are not the gain of bare cells alone.

| Classes | 0.5.0, each run | bd01ad25, each run | Ratio in each turn | Of the medians | Goal |
|---|---|---|---|---|---|
| 5 | 196, 199, 199 | 236, 167, 190 | 1.20, 0.84, 0.95 | 0.95 | 0.27 |
| 180 | 421, 464, 474 | 570, 422, 442 | 1.35, 0.91, 0.93 | 0.95 | 0.45 |

**This shows no gain.** The ranges overlap, and the newer program's first run was the slowest of all. During its first two turns the virtual cores waited 23 s each time for the host's, against at most 1.3 s in the other four. We do not know how much of that fell on these jobs, and its second turn was its fastest. Both programs took six rounds, to gaps of 0.049% and 0.072%.

**The newer program reads its local input once more:** 2.5 and 2.4 times the stored bytes, against 1.5 and 1.4, in every run. The likely cause is c810b039, since which a submission hashes up to 1 GiB of its files. That would cost small jobs like these, and hardly a country. We did not time that commit by itself.

## What failed
- **The first build with bare cells was no faster.** They are the cheap cells, and three of our own loops had become scalar. A choice between two arrays' elements becomes a choice between their addresses. An array of vectors that is iterated by value goes through the stack, with stalls. And a loop of 32 doubles is unrolled before it is vectorised. We first blamed cache misses. Read the assembly before believing a profile.
- **No forward pass before the proof,** except at seams and ties: 30 rounds and 14,000 ns with 180 classes, and with five it had not ended after ten minutes. The exact pass takes its lean from forward messages, and flows have the other sign.
- **Tiles of 512 from 2²⁶ pixels on,** for up to 32 classes, were built and taken back. An update takes the default tile, and refuses a map that has another, so earlier maps of that size would have needed `--tile 256`. An update must first take its map's tile. They halve the strips, and saved up to a tenth. With 180 classes a thread must then be admitted with 500 MB for the other kernel.
- **No second proof,** as in the prototype. Not built: by our estimate half a rough unit on each cut edge and overruled pixel is 0.05% of the energy, which is half the tolerance. The exact pass itself takes 3 ns. Fetching its fractions took 12.

| Tried, with 5 and 180 classes | Gap | Plane-sweeps |
|---|---|---|
| As it is | 0.042%, 0.065% | 21.7, 73 |
| A step of 0.61 and a momentum of 0.61 | 0.035%, 0.058% | 23.6, 81 |
| A momentum of 0.67 | 0.029%, 0.054% | 28.3, 92 |
| The first of those, with one sweep before the first rounding | 0.030%, 0.059% | 23.1, 79 |
| Tiles aim at 0.875 of the tolerance | 0.049%, 0.072% | Not counted |
| Strips aim at four times their gap | 0.043%, 0.065% | Not counted |
| Strips reach 8 pixels | 0.051%, 0.065% | Not counted |

None was taken. The last three look like gains of 3 to 8% each, and need a quiet machine and the hard scenes.

## What is left, by its share
[A later page](less-work-for-the-same-gap.md) goes on from here.

1. **Flat tiles** are read, screened and proved twice. The first visit needs only the shores.
2. **Screening** converts eight blocks to use four, and writes 10 bytes a pixel and plane into fresh memory.
3. **Sweeps** pass each plane's costs through memory from one diagonal to the next. With up to eight planes they could stay in registers.
4. **Edges** are 8 bytes a pixel, which are written, copied for the visit, hashed and read twice. For bytes of a guide, the kernel could take the image itself.
5. **Seams** hold 180 words for each edge, of which about six differ.
6. Harder scores, and the stalls M29, M74 and Z17, were not looked at.
