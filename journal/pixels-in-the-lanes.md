# Pixels in the lanes: a search in 16 bits, and a proof in 32
<!-- Labeling a grid: How to solve a tile of a real network's output near the hardware's limit -->

**The problem.** The first kernel holds 16 labels of one pixel in a vector. That suits the mosaic, whose noise keeps 18 to 95
labels in play. A real network keeps two to seven, and its fractions need 32-bit words, so most lanes did nothing. Profiles of
38deda38 put it 27 to 125 times above the floor of its own algorithm on stored scores. Passes were at most half of that time,
so screening, rounding and scoring had to be written anew as well. The result is `crates/wavefront`.

**How it was measured.** Unless a table says otherwise, on single tiles of 512 x 512 without seams, cut from the watershed
(seed 1), to an aim of 0.07%: two of *town* and three of *country* with 180 classes and their legend, and four with five
classes. Sweeps, planes and gaps are exact. The machine was a shared Zen 5 at a load of 70 to 150 on 32 cores, where the time of
one run varied by a factor of two. So we chose by sweeps times planes, and quote times only where they differ by more.

## The layout

| Option | Verdict |
|---|---|
| **A diagonal of 32 rows in a vector, a palette for each 8 diagonals** | Chosen. It is TRW-S in its own order, with one shuffle for each message. A tile of 512 wastes 6% of its lanes, one of 256 12% |
| Rows and columns as chains, in square blocks that are transposed between them | Not built. It needs no slant, but is another algorithm, with palettes for 1,024 pixels |
| 32 blocks side by side, each lane with its own palette | Not built. Messages between blocks, and a class tree's groups, would need work for each lane |

A class tree costs one more minimum for each group, kept as a running minimum so that the loop has no branch. A cell whose
named labels are all kin runs as Potts. The rest lies at the tree's root, one weight from every label. That needs one plane, not
one for each group, but a label that a cell does not name then meets only half the smoothing there. It shows when palettes
are narrow: with eight times the allowance, town kept 6.8 planes for 8.0 and took 42 sweeps for 13, and widening did
not win that back. It is also why deeper trees stay with the other kernel.

## Sixteen bits

Rounding costs down to 13 bits an edge and scoring the labeling exactly leaves 0.01 to 0.06% of gap, which is most of the
tolerance. Instead, the search is only a way to find flows. One backward pass in 32 bits on the exact costs then gives the
bound, the seam messages and the certificate. So the search can have 12 bits, in a unit that each tile chooses for itself, an
overflow in it cannot make a bound false, and nothing between tiles knows of it. The exact gap is usually *below* the search's,
since that pass is half a sweep: 0.049 for 0.059% in country.

| The last pass starts from | Town | Country | 5 classes |
|---|---|---|---|
| The flows, as plain TRW-S | 0.085% | 0.062% | 0.038% |
| The shares, held fixed | 0.094% | 0.068% | 0.044% |
| The mean of both | 0.088% | 0.064% | 0.040% |

Those three had no forward pass before them, which saves a trip through memory. That was wrong at seams. What the right seam
takes must come out of its row, but a pass from flows charges half of it to each column on the way. In a blank, one column
is charged for all its pixels at once: two bays stalled at 0.6% and 2.3%, where the other kernel converged in round 4. So a plain
forward pass comes first, over the cells that are contested. If the exact gap exceeds the search's by half the tolerance, the tile is solved again by the other
kernel. That test missed a scene of very uneven whole-number edges, whose loss lay on the seams, so such models never come here.

## Each change by itself

Sweeps to the aim, with one thing changed from the kernel as it nearly ended.

| | Town | Country | 5 classes | |
|---|---|---|---|---|
| As it is | 10.7 | 7.0 | 4.3 | 6.4, 4.2 and 2.5 planes |
| Plain TRW-S | 21.9 | 15.4 | 7.8 | Town then misses the aim |
| Half steps without momentum | 26.4 | 9.8 | 7.3 | |
| No expansion moves before a stall | 11.8 | 7.0 | 4.3 | With less momentum, town stood at 0.08 to 0.10% for 13 to 60 sweeps; the moves took it to 0.05% |
| Every label in play is a candidate | 10.9 | 7.3 | 4.4 | 8.1, 5.0 and 2.6 planes |
| The first sweeps over the whole tile, not in windows | 9.4 | 6.1 | 4.0 | Fewer sweeps, but from memory: town took 1.2 to 1.7 times as long under load |
| Windows without the strip above | 11.3 | 7.4 | 4.4 | Two thirds of town then woke again, from memory |

**Flat areas must wake whole.** There the gap shows only along the labels' borders. Waking those cells and a few rings, 60 sweeps
left gaps of 17% and 3.8% in two seas. Waking every tied cell that they touch left 1.0% and 0.6%. Before we saw that, longer
runs seemed to do harm, and we blamed the rounding of the momentum, which sticks at a few units. Two more bits for it gained
little (3.3% for 4.0%), cost a multiplication, and were dropped. Runs diverge once the step is about twice what the momentum lacks of 1.

**Noise and ties want different tests.** A margin on each pixel's claim names the labels that tie, but in the survey's noise it
names everything: 21.6 planes. Without any margin a cloud lacked labels, and stood at 25%. Judging nearness by sums over
patches of 32 pixels, and keeping the margin for cells that tie, gives 14.4 planes and 8.1 sweeps for 7.8.

## What went wrong on the way

- **A limit of 26 planes**, beyond which a tile went to the other kernel, was taken from the mosaic. With 32-bit words that kernel
  is slower at any width, and a tile at the limit could not widen: diffuse logits took 300 sweeps. The limit is now half the labels,
  and only bounds memory.
- **Fusing by a minimum cut** in a sea took 30% of the five-class watershed. Cuts are now made only through 8,192 pixels or fewer.
- **Momentum in the first kernel** was planned as a quick gain, and not built. Every job on which it was known to gain has moved
  here, and on the mosaic it lost.

## Where it ended

CPU seconds of the whole command on one thread, one run each at a load of over 250, so the ratios are good to perhaps a third.
They include the new reading and the tree of tiles, with tiles of 256. A fifth to two fifths of the new times is the system's.

| | 38deda38 | Now | Ratio | Rounds |
|---|---|---|---|---|
| Watershed, 180 classes, 2560 x 2560 | 22.4 | 5.9 | 0.26 | 21 to 6 |
| Watershed, 5 classes, the same window | 5.9 | 2.3 | 0.39 | 25 to 6 |
| The U-Net's float logits under a guide's defaults, 2048 x 2048 | 6.0 | 1.9 | 0.31 | 6 to 4 |
| The survey's sheet with a sea | 12.1 | 3.9 | 0.32 | 30 to 4 |
| A grid of exact ties | 2.0 | 1.4 | 0.7 | 27 to 6 |
| Learned weights, 180 classes (an earlier build) | 13.6 | 11.2 | 0.8 | 3 to 2 |
| The mosaic, the same bits (median of four) | 1.1 | 1.2 | 1 | 1 |

Diffuse logits of 180 classes under a class tree at smoothing 3, which the first kernel left stalled on such scores, converge in 5 rounds and 184 sweeps.

**The roofline.** A sweep of one plane touches 20 bytes a pixel, which a core's own cache allows in 0.18 ns. With 8 operations to screen
32 costs, and the proof counted as two sweeps, the floors are as below. Times are the least that we saw for one tile, under load.

| ns a pixel | Plane-sweeps | Floor | Measured | Over the floor |
|---|---|---|---|---|
| 5 classes | 16 | 3 | 40 to 50 | 15 |
| Country, 180 classes | 38 | 8 | 95 | 12 |
| Town, 180 classes | 81 | 17 | 170 | 10 |

Sweeps are now only a fifth of that. The rest, in the order in which to attack it:

1. **Making costs**, a fifth, and more with floats. A group is slanted, so it converts eight blocks to use four, for the search and again for the proof.
2. **The first touch of the slots**, 10 bytes a pixel and plane. Shares and speeds matter only while a cell is awake, and could live in a pool.
3. **Cells with one label**, most of a five-class map, still get planes, weights and a look.
4. **Noise in 180 floats** keeps nearly every label within reach. Sums over patches could be taken on the values, before any are converted.

## On a quiet machine

These figures replace the ratios above, which were taken under load on the seed that we tuned on. `benches/real_jobs.py` ran with the fresh seed 800905 on 4 threads of an AMD EPYC without AVX-512. Each program ran three times, by turns. Times are CPU nanoseconds for a pixel with data.

| Job | 38deda38 | 1d731fa8 | Ratio of medians | Worst pair | Bar |
|---|---|---|---|---|---|
| Watershed, 180 classes | 4,681 | 575 | 0.123 | 0.135 | 0.2 |
| Watershed, 5 classes | 1,007 | 248 | **0.246** | 0.267 | 0.15 |
| Float logits | 2,225 | 319 | 0.143 | **0.172** | 0.15 |
| Learned weights, 5 classes | 7,543 | 1,034 | 0.137 | 0.146 | 0.15 |
| The survey | 1,735 | 1,013 | **0.584** | 0.605 | 0.3 |
| Learned weights, 180 classes | 3,812 | 2,602 | **0.683** | 0.772 | 0.4 |
| The mosaic | 364 | 347 | 0.953 | **1.036** | 1 |

On 32 threads a pixel of the watershed costs 844 ns at a side of 16,384, in 6 rounds, with 75% of the cores busy. At 65,536 it costs 909 ns in 8 rounds (one run). We have not looked for why it is more than on 4 threads.
OpenCV's smoother takes 3.9 times as long as we do on 180 classes, and about half as long on five.
