# Two designs for a series of dates
<!-- Labeling a grid: How to solve several years as one model, by multipliers between dates or by palettes of histories -->

This page chooses the solver for series from a stand-alone prototype, and says how to build it. [Another](the-solver-for-series.md) tells what was built.

**The choice.** Make time a third direction of the sweep, with momentum, one palette for all dates of a cell, and work only where the gap is. That proved 0.1% in 6 to 18 sweeps on every five-class series that we tried, where plain sweeps took 32 to over 240. Palettes of whole histories lost: on three crops of four, 128 planes could not prove 0.1%.

## The problem

Programmes make a map every year, and their clients want the change. On simulated years, `--previous` left up to a fifth of the pixels with an impossible transition, and found change less well than a hidden Markov model for each pixel. The obvious `Graph` of pixels and years took 368 processor seconds for 384 x 384 pixels. An earlier trial of plain TRW-S in three dimensions showed that the relaxation is tight, but needed 130 to 250 sweeps for 0.1%.

A series' energy is the sum of its dates' energies, plus a change cost for each pixel and pair of consecutive dates whose classes differ. Some steps are forbidden. Under a cloud all classes cost 0, and the pixel keeps its edges. A pixel's *history* is its class on every date.

## How it was measured

`patches/series-two-designs.patch`, in this folder, adds both prototypes in C, their driver and the simulation. After `git apply`, run `simulate.py` and then, say, `experiments.py schedules a.npz`. It needs gcc, AVX2 and the real data that `SEAMLINE_TEST_DATA` names.

Six years are simulated from one aerial image of Dubai, each with its own light, haze, blur and noise, and a U-Net scores them. Squares of other ground are planted as change. Two years have clouds, over 9 to 51% of a crop. With five classes 11 of the 20 steps are forbidden, which leaves 558 histories. With 180 classes none is. That network's logits are flat, so it shows costs and not accuracy.

Crops `a` to `e` have 384 x 384 pixels. The schedule was chosen on `a`, and `d` and `e` were made after all choices. Unless a table says otherwise, all dates share one guide, the smoothing is 3 and a change costs 1. A *sweep* is a forward and a backward pass over all pixels and dates, and a pass over some blocks counts by their share. The gap was measured every 6 sweeps, or every 8 if they were plain. The figures for quality, for bare blocks and for today's `label` came from throwaway scripts, which the patch lacks. Times are processor seconds of one thread, from single runs on 32 cores at a load of 60 to 140, so take them to within a third.

## Design A: multipliers between dates

Today's kernel splits each cost between its pixel's row and column. Here the pixel's chain of dates gets a third share, which is the multiplier. The bound needs nothing but today's flows, on the edges within each date:

```text
bound = sum over pixels of  min over allowed histories h of
            change costs(h) + sum over dates t of  cost_t(h_t) + flows in - flows out, at h_t
```

The Viterbi algorithm gives that minimum exactly. To round, each pixel takes its best history for the labels behind it and the flows ahead, and then for all its neighbours' labels. Each connected patch that is better than the last labeling is kept. So no labeling ever has a forbidden step.

Each cell of this table has crops `a`, `b` and `c`. All five planes are swept, so the plane-sweeps of a pixel and date are five times the sweeps.

| | Sweeps to 1% | to 0.1% | Seconds to 1% | to 0.1% | Sweeps to 0.1% with a guide for each date | with smoothing 5, change 2 |
|---|---|---|---|---|---|---|
| Plain TRW-S | 24, 24, 40 | 64, 64, 224 | 3.2, 3.2, 5.3 | 8.4, 8.5, 32 | 96, 136, over 240 | 136, 104, 152 |
| Half a step, momentum 0.55 | 12, 12, 12 | 18, 24, 48 | 1.8, 1.8, 2.3 | 2.6, 3.5, 8.3 | 30, 36, 84 | 36, 36, 42 |
| 0.3 of a step, momentum 0.8 | 12, 12, 12 | 18, 18, 24 | 1.8, 1.8, 2.1 | 2.7, 2.7, 4.0 | 24, 24, 48 | 24, 24, 36 |
| **That, only in the blocks with 90% of the gap** | **7.5, 6.7, 7.4** | **13, 9.3, 14** | **1.2, 1.0, 1.4** | **2.0, 1.5, 2.6** | **14, 11, 13** | **14, 9.8, 13** |
| That, with the chains in every second sweep | 11, 8.0, 10 | 16, 11, 16 | 1.4, 1.1, 1.7 | 2.1, 1.6, 2.8 | 22, 12, 14 | 16, 11, 15 |
| The third row, with the multipliers moved between sweeps | 18, 18, 24 | 30, 30, 54 | 2.8, 2.8, 3.9 | 4.7, 4.7, 8.8 | 78, over 120, over 120 | 30, 36, 36 |

- **Momentum alone gains 3.6 to 9 times** at 0.1%. Following the gap gains another 1.4 to 3.8. A block of 16 x 16 pixels wakes or sleeps with all its dates.
- **The fresh crops agree.** Under the three models `d` took 6.2 to 6.7 sweeps and `e` 12 to 13. Under the first, plain sweeps took 32 and 56.
- **Moving the multipliers between sweeps fails,** which is a pity, since it would leave the kernel as it is and give it the multipliers as a term. With a step of 0.08 it is the last row. With 0.2 and a momentum of 0.75 it was stuck at 0.3 to 2.4% after 240 sweeps in three runs of five. Moving by 0.5 after every third sweep ended at 65%. The likely cause is that all pixels of a row spend the same slack at once. Inside the pass, each sees what the last one took.
- **The chain's part of the beliefs hardly matters.** On 256 x 256 pixels of `a`, a fifth, a third and a half took 12, 12 and 18 sweeps.
- **More dates need no more sweeps.** On 128 x 128 pixels without rules, 2, 6, 12 and 40 dates took 11, 9.2, 14 and 9.5. Those repeat the same six years, forwards and backwards.

### Why plain sweeps are slow

These are plain sweeps to 0.1%, on 256 x 256 pixels of `a` and of `c`.

| | All six dates | The four clear dates |
|---|---|---|
| Dates apart: a change is free | 160, over 160 | 152, 112 |
| A change costs 1 | 56, 128 | 72, 64 |
| The same, with forbidden steps | 48, 128 | 72, 56 |
| Dates move together: a change costs 8 | 40, 48 | 48, 40 |

We suspected the dates that move together, and were wrong. The more tightly they are tied, the fewer sweeps they need, partly because the energy that the gap is measured against grows. Forbidden steps cost nothing. The two cloudy dates double the sweeps on `c`, where clouds cover half the ground, and add none on `a`. They do hold the gap that is left: after 32 sweeps, ground that is ever under cloud had 34% and 47% of the pixels, and 78% and 97% of the gap.

So plain TRW-S is as slow on a series as it is on one date, and [the same remedies](pixels-in-the-lanes.md) work. After 32 sweeps only 3 to 44% of the gap was the bound's, and the remainder the labeling's. Rounding therefore deserves as much care as the sweeps do.

### Many classes, and whose palette it is

With all 180 planes, 128 x 128 pixels of `a` and `b` took 15 and 13 sweeps to 1%, and 38 and 14 to 0.1%, in 11 and 4.1 seconds. The 38 were 222 passes over a few blocks, so the product's longer runs and expansion moves will be needed.

Palettes were then imitated. A block names each class that comes within a *reach* of the best at some clear pixel, and all others get the least of their costs. The gap is between that model's bound, after at most 60 passes, and the best true labeling.

| A palette for | Reach, in nats | Planes | Sweeps | Gap |
|---|---|---|---|---|
| Each date | 0.1 | 6.6, 8.2 | 22, 14 | 13%, 4.8% |
| Each date | 0.5 | 17, 25 | 23, 15 | 5.0%, 0.11% |
| Each date | 1 | 31, 46 | 24, 14 | 0.09%, 0.06% |
| **All dates of the block** | **0.1** | **10, 13** | **24, 15** | **0.11%, 0.05%** |
| All dates of the block | 0.5 | 28, 37 | 25, 14 | 0.08%, 0.06% |

We expected a palette for each date to be the smaller. But a class that wins on one date and lies in the rest on the next gets the rest's low cost there, and pays for no change. A shared palette is as tight with a third of the planes, and it names the classes that must fill a cloud. That makes 190 to 250 plane-sweeps for a pixel and date. With five classes, a shared palette had 3.6 and 3.1 planes and a gap of 0.01%, which makes 34 to 43.

The imitation is a little tighter than real palettes, since two blocks' rests still tell their members apart. It also names classes that only noise lets win, which the product's screening does not.

## Design B: palettes of histories

There is one grid, whose labels are histories. Two neighbours pay their edge once for each date on which they differ. Each block of 16 x 16 pixels names some histories and merges all others into a rest, whose exact cost comes from a walk over the tree of the named ones. To give the design its best chance, a palette first names the histories of design A's answer, then each pixel's best, and then those that most often set the rest's cost.

These are the gaps after 24 sweeps with momentum, on 128 x 128 pixels, or 64 x 64 with 180 classes. Design A has 30 planes for the six dates, or 1,080.

| Planes | 8 | 16 | 32 | 64 | 128 | Design A |
|---|---|---|---|---|---|---|
| `a` | 18% | 12% | 7.0% | 4.1% | 2.2% | 0.013% in 12 sweeps |
| `b` | 8.6% | 4.8% | 2.2% | 1.1% | 0.48% | 0.009% in 11 |
| `c` | 1.0% | 0.22% | 0.01% | 0.01% | 0.01% | 0.022% in 18 |
| `a`, 180 classes | 29% | 27% | 25% | 24% | 21% | 0.076% in 11 |
| Seconds of sweeps, five classes | 0.1 | 0.2 | 0.3 | 0.7 | 2.4 | 0.1 |

**More sweeps cannot help.** In every case we found a labeling of the merged model whose energy was within 0.2 points of its bound. The rest is a cheap bridge. Two constant histories should pay six edges' worth at their border, but the rest holds histories that are one date away from either, so a sliver of it pays two. One to four pixels in a hundred take it on `a`, and that is enough. To close the bridge a palette must name all that lies between its histories, and a message costs the square of the planes.

An earlier trial with the 50 histories that have at most one change had looked promising. It left the others out of the model, so its bound said nothing about them. Design B also needs a table for each edge if each date has its own guide. Several rests, by their distance from the named histories, were not tried.

## The check against enumeration

There were 180 random series of 2 to 6 pixels, 2 to 5 dates and 2 to 5 classes, with clouds and random forbidden steps. NumPy scored every allowed labeling. After no run of sweeps did either design's bound exceed the optimum by more than 0.000001, which is the floats' rounding. Design A found all 180 optima, proved 179 to 0.1%, and never gave a forbidden step.

## What it should cost

The aim is 1 µs for a pixel and date with five classes, and four times the separate years' time with 180. **The prototype misses the first,** at 1.1 to 2.9 µs. It has labels in its lanes, floats, no palettes and no care for the cache, and takes about 140 ns for a sweep of a pixel and date.

By [its own figures](pixels-in-the-lanes.md), the wavefront kernel takes about 0.5 ns for a plane-sweep. If the chain doubles that, sweeps will take about 40 ns with five classes and 250 ns with 180. Those are estimates. Today's `label` took 0.39 to 0.45 µs and 4.8 to 5.5 µs for these years one by one, from files and less the time to start, with its own guide and with clouds as holes. So both aims look within reach, and what surrounds the sweeps will decide.

One saving shrinks. A cell is bare only if one class is the best on all its dates. That held for 8%, 21% and 54% of the blocks of `a`, `b` and `c`, against 26%, 45% and 76% on single dates.

## How to build it

A tile holds all dates of its ground and has four sides, so the runtime stays as it is. A series of one date must run today's code, and keep today's digests. These steps come from reading the kernels, and none has been tried in them.

1. **A reference first.** Port the enumeration, and write the outside check: it takes today's `Certificate` for each date, and runs the Viterbi algorithm where it now takes a pixel's minimum. No multiplier between dates is ever stored in a proof or sent.
2. **Cells.** In `wavefront`, a `Cell` gets slots, weights and labels for each date, under one `Palette`. `Screen` names what any date claims. `Scale` is one for all dates, and its `clip` must also cover two change costs. A clipped cost still gives a true bound, but a rule can force a dear class, so `repair` must work on whole histories.
3. **The sweep.** A `Slot` gets the chain's share, speed and message, which makes 16 bytes of 10. Keep those beside it, so that one date pays nothing. `relax` moves three shares, as `pass` does in `multipliers.c`. `forward` visits a cell's dates in order before the next cell, and `backward` in reverse, which gives the prototype's result. A message in time stays in its lane, so it needs no shuffle and no `Rims`. `Pace` and the loop of `search.rs` stay, and a cell wakes with all its dates.
4. **Forbidden steps.** Without them a message in time is a Potts message. With them it is a minimum over the allowed sources of each plane. A step to or from the rest is allowed if it is for any member, and the rest stays itself for free. Let a forbidden step saturate in 16 bits: a finite charge only lowers the bound.
5. **Rounding.** `look.rs` runs the Viterbi algorithm in each lane, over the named planes, for both the labels and the local gap. `fuse` takes patches of whole histories. An expansion move may run on one date, with the steps to the labels before and after as costs. Each of these keeps a labeling allowed, but only if it never picks a saturated step, so assert that on the exact labels.
6. **The proof.** `prove` runs its backward pass in 32 bits, date by date, on the costs less the chain's shares. Then it adds each pixel's exact least history under those shares. That is true for any shares, as today's proof is for any messages.
7. **Seams.** An edge joins two pixels of one date, so a border is today's seam message for each date, and `Seam`, `seam_messages` and the turns of the chessboard apply to each unchanged. Borders grow with the dates. Only `wake` and the sums look at all dates together.
8. **Terms.** Weights, biases, pins and `never_beside` belong to one date's `Grid`, so a series is a list of grids and one table of steps. A cloud must give costs of 0 and keep its edges, unlike a hole. A held year is a pin. Pins contradict the rules exactly where a pixel has no allowed history, which one Viterbi pass over the pins finds.
9. **The `Algorithm`.** `Interior` is all that the rest of `grid-labeling` sees of message passing, so the dates go in behind it, and into the record and the output. At 16 bytes, a tile of 256 x 256 with 13 planes needs 82 MB of slots for 6 dates and 545 MB for 40, so `tile_for` and `needs` must count the dates.

## What is not known

- **Seams, 16 bits and real screening were not in the prototype.** Each crop was one tile, in floats. Measure the rounds across seams first.
- **The second kernel.** `subproblem` takes tight tolerances, small tiles, tables that are no metric and very wide palettes. It needs the chain too, and `multipliers.c` has its layout. Until it has, such series must be refused.
- **Flat areas.** Coarse cells know one date. A cloud is tied to the clear dates, and needed none here. A sea that is flat on all dates is untested.
- **The defaults.** No setting that we tried meets all the aims for quality, which are the chain's F-score, its accuracy to 0.005, half its false change and a quarter of its patches. These are the means of `a`, `b` and `c`, and the patches their sum:

| | Accuracy | Stable pixels that change | F-score of change | Patches |
|---|---|---|---|---|
| A chain for each pixel, change 1 | 0.797 | 4.3% | 0.78 | 3,412 |
| Smoothing 3, change 1 | 0.797 | 4.0% | 0.79 | 1,034 |
| Smoothing 3, change 1.5 | 0.797 | 2.7% | 0.78 | 1,017 |
| Smoothing 3, change 2 | 0.794 | 1.7% | 0.77 | 1,026 |
| Smoothing 5, change 1 | 0.794 | 4.2% | 0.78 | 896 |
| Smoothing 5, change 2 | 0.792 | 1.7% | 0.76 | 894 |

The change cost removes false change, and the smoothing removes patches. A change cost of 1.5 to 2 comes nearest, and a quarter of the patches may need `--min-area` or a softer guide.
