# Learned scores, made once
<!-- Marginals and learning on grids: What does the nightly command spend its time on, and how much of that can go? -->

**The problem.** A team labels every night with weights from `learn --scores`: a filter, 72 features and 192 hidden units. A profile put the solver under 5% of that job. Products in unfused floats took half, and with `--min-area` and `--confidence` the scores were made three times. With 180 classes `--filter` took 15 times the plain job. The benchmark's `learned-5` has half the units and no filter, so it hid all this. `benches/nightly_cost.py` now has the real jobs.

## The design
| Part | Now | Before |
|---|---|---|
| Keeping | Scores are only made in the blocks of a fixed mesh, which wait in the process's one cache. A block that is pushed out is made again, with the same bits | Each reader made its own rectangle. A thread kept a few blocks for readers of patches |
| The confidence | It opens the model after the job has ended, so the command holds on to the blocks, by the digest of the model's description. It reads squares | Rows of 16 pixels, each with a margin of 40 |
| Windows | Running sums of columns, exact in doubles, four rows at a time. Training uses the same code | Whole planes of floats, 19 MB for a block of 256 |
| Fourth roots | A guess from the exponent's bits and a cubic | Two square roots |
| Hidden units | 16-bit words, with inputs and weights each scaled to a Euclidean length of 32,000 | Floats, unfused |
| Classes | Fused floats. Squares without trust or without data are skipped, and a class that was never annotated has no plane | Unfused floats for all |
| The filter | Pixels in the lanes, on squares that are transposed between passes. A class has planes only where it counts | Eight classes in the lanes, all classes everywhere |
| Its output, over 32 classes | Bytes: 255ths of each pixel's best | Floats for every class |

**Why a length for each pixel, and no fixed step.** The prototype had 1,024 steps to a deviation, and clipped inputs at 32 deviations and the windows' at 6. A band that marks a rare class lies 30 deviations out and more, so that would have changed just the pixels that matter. With both vectors scaled to one length nothing is clipped, no sum can overflow, and the bias is one more input. It costs about 25 ns. It changes 0.004% of the labels, where the prototype changed 0.022%. The weights are rounded when they are loaded, so their format stays.

**The instruction.** LLVM splits `vpdpwssd` into a product and a sum, and the prototype needed assembly to stop that. It does not split the saturating `vpdpwssds`, which gives the same bits since no sum saturates. So the crate stays free of `unsafe`.

## Figures
`benches/nightly_cost.py --seed 583911` ran three times against 6020ab01, by turns, with release builds on four threads of an AMD EPYC that has **only AVX2**. A second copy ran beside it, so there are six pairs. Times are CPU nanoseconds of the whole command for a pixel. Every run proved 0.1%.

| Job | Now | Compared with | Ratio, median and range | Target |
|---|---|---|---|---|
| Nightly labeling | 599 to 829 | 1,710 to 1,963 | 0.42, from 0.33 to 0.48 | 0.2, **missed** |
| With rules, `--min-area` and `--confidence` | 859 to 1,070 | 4,390 to 4,713 | 0.23, from 0.18 to 0.24 | 0.12, **missed** |
| Learned weights, 180 classes | 5,220 to 6,021 | 3,768 to 6,808 | 0.92, from 0.77 to **1.60** | 0.5, **missed** |
| `--filter` with 180 classes, over the plain job | 852 to 1,184 | 696 to 746 | 1.6, from 1.2 to 1.7 | 3 |

The third job is bound by memory, and the old program's own runs differ by 1.8 times. So they show neither a gain nor a loss. Its weights are learned anew from each seed, and with the seed 4711 both programs took about 2,700 ns. The whole command with `never_beside` was not timed.

**AVX-512** was timed only on a loaded Xeon, in single pairs, and with the build for quick tests against a release of 6020ab01 that also used AVX-512. The nightly job took 669 to 792 ns against 1,981 to 2,155, which is 0.34 to 0.37. Held to AVX2 it took 1,085 against 2,534. Marginals under those weights took 0.22 of the time.

On Dubai's eight test scenes, with the same weights, the mean IoU is 0.68837 before and after. With `--filter` and five classes no label changed. With 180 classes the rounding to bytes changed 0.02% of the labels, where the filter itself changes 4.3%.

**What each change gained.** The changes were written together, so these are not separate builds. They are samples of a profile, in CPU nanoseconds for a pixel of the nightly job, on a Xeon with a load of about 90 on 32 cores and in the build for quick tests. The first, second and fourth figures from before are those of an earlier profile, of a run that took 1,731 ns. The old job took about 2,600 under this load and in this build.

| Stage | Before | After |
|---|---|---|
| Hidden units and classes | 833 | 155 + 30, and 25 to round the inputs |
| Features, gate and blending | 215 | About 160. The windows are 86 of that |
| Of that, the gate's textures, now in vectors | 80 | 13 |
| The filter | 154 | About 95. By itself, `--filter` went from 769 to 305 |
| Merging, rules and confidence, on top | 3,970 | 240 |

**The roofline.** A pixel's 192 units take 37 instructions each for 16 pixels, and 8 more for their classes: 91 ns at two a cycle and 2.9 GHz. The kernels take twice that on this machine, where a busy thread shares each core. AVX2 has half the lanes and needs a product and a sum, so its floor is 220 ns, or an eighth of the old job. Its loop spills nothing. So the target of 0.2 leaves about 130 ns there for the filter, the features, reading and solving, which take over 300. It needs fewer products: fewer units from training, or the wide windows on fewer rows.

## What failed
**Planes on demand, for 180 classes that are linear in 16 bands.** A sheet held the features, and a label's plane was made when the solver asked for it. One pass noted each label's least shortfall and one plane for all that stay 4 nats from winning. The guess was 128 cycles for a plane, against about 500 to fetch it. It took **3,366 ns a pixel, against 2,894 with stored planes**, for the same digest. One plane needs a load for every product, and took about 700 cycles on a busy core. And the solver names labels for a group of up to eight blocks, so in most blocks some named label is a far one, and the rest had to be made from all 180. `patches/planes-on-demand.patch` has the code, with a test that was never run. It could win if `write_rest` were allowed to give only a bound, and made several planes at once.

**Dropping the planes that cannot win.** In a block of that job 24 classes come within 2 nats of the best somewhere, 97 within 8, and all 136 that were annotated within 24. An edge costs up to 7 nats, so none can be dropped without changing the model.

**Not built:**
- Learned scores as bytes, like the filter's. By the profile they would save about a fifth of that job, but the proof would be about costs that are rounded to 3%.
- The two wide windows on every fourth row, with the units interpolated. It might save an eighth of the nightly job, and old weights would then be another model.
- Spilling blocks to a disk. At 32 bytes a pixel, 32 threads would write over 2 GB a second.

## What is left
- A map whose blocks do not fit in the memory still makes them again for merging and for the confidence. A pixel of five classes takes 32 bytes, and the filter's dead blocks 21 more. Scores of 16 bits and kinds of edge would take 13.
- On a cluster the confidence always makes them again, since its pieces are dealt without regard to who has solved them, and are painted after the job is closed.
- Under `--memory 400MB` the nightly job takes 2.5 times as long as under 1 GB. Half of that is page faults, since each block's buffers are fresh, and the allocator then gives them back at once.
- The gains were not timed with 16 or 56 classes, nor on diffuse scores, where the filter keeps more planes.
- Weights that correct a network of 180 classes still multiply all 180 scores by 180, in floats.
