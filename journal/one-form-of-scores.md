# One form of scores
<!-- Data in and out: How does a term of the model reach the solver without turning a few planes of bytes into many of floats? -->

**The problem.** A grid gave its scores as a dense patch, as planes and as exact costs, and each source and term wrote two or three of those. A grid with an earlier map was built twice, once for the confidence. And a bias or an earlier map was added into a plane of floats for every label, which tripled the time of a job with 180 classes.

## The design
A source or a term writes planes. The patch and the exact costs are derived from those, through one view of a block's logits. Biases and *preferences* lie beside the source's values, and are added when a block is read. An earlier map is a sparse sheet of preferences, and multipliers between dates can be another.

| Option | Verdict |
|---|---|
| Floats for every label, as before | The figures below |
| Floats for the labels in play, and a plane for the rest | Not built. It has four times the bytes to fault in, hash and keep, and a rest that differs by label anyway |
| A plane for each biased label | Not built. Class priors give every label a bias |
| An earlier class gains, where the others used to pay | Not built. It rounds the chosen label's score, so the bits would have changed |
| **Terms beside the values** | The same sums in the same order, which a test compares bit for bit with planes of floats |

Labels of the commonest bias are compared as bytes, and only their greatest is looked up. A plane whose greatest byte cannot reach a block's lowest bar is never looked up for screening. Each pixel's best logit is worked out once, and kept with the planes.

## Figures
Processor nanoseconds for a pixel, from `benches/terms.py` on a watershed of 3072 x 3072 with the new seed 90417. Both builds ran by turns on an idle AMD EPYC. Each cell has the median of three runs, before and after.

| Classes | Plain | One bias | A bias for each | `--previous` | Both | Sparse pins |
|---|---|---|---|---|---|---|
| 5 | 186, 209 | 199, 218 | 211, 231 | 279, 287 | 255, 290 | 267, 280 |
| 16 | 254, 280 | 300, 291 | 352, 310 | 341, 316 | 344, 329 | 368, 303 |
| 56 | 425, 403 | 680, 405 | 519, 359 | 543, 405 | 647, 434 | 530, 458 |
| 180 | 418, 476 | 1,381, 540 | 1,138, 450 | 1,221, 420 | 1,153, 462 | 613, 501 |
| 180, held to AVX2 | 456, 452 | 1,481, 496 | 1,285, 461 | 1,198, 460 | 1,153, 479 | 581, 587 |

With 180 classes the worst run of a bias took 1.15 times its own plain run, and that of `--previous` 1.08. Either changes the model, and so the solver's work too, which is why some take less than the plain job.

The runs are short, and one build's differ by up to a third. With 5 classes the terms gain nothing, and `--previous` still adds over a third. Three of the plain job's medians are about a tenth higher than before, with ranges that overlap: 177 to 227 against 176 to 237 with 5 classes, and 407 to 512 against 440 to 501 with 180.

Longer runs were meant to settle whether that is a loss, and **did not, because only one of the old build's seven runs worked**. Both builds wrote to the same output, and 6020ab01 refuses a log of versions that a later build has added to. A repeat must give each run its own folder for outputs.

The table has the processor seconds of the whole command, on four threads of an idle AMD EPYC. The input is a watershed of 10240 x 10240 with its guide and the new seed 731553, in which 65 million pixels have data. Weights and marginals took a window at its centre. The old build learned the weights in at most four rounds, and marginals had at most ten. The new build is 87b68db4, so it has other changes too. Each job's output had the same SHA-256 prefix in all eight runs.

| Job | Classes | 6020ab01, one run | 87b68db4, seven runs in order | Its first run, against the old | Its median, against the old |
|---|---|---|---|---|---|
| Plain | 5 | 11.50 | 11.01, 11.61, 11.45, 12.39, 13.53, 12.75, 11.74 | -4% | +2% |
| Plain | 180 | 23.94 | 24.45, 25.44, 25.27, 25.23, 26.96, 25.52, 25.24 | +2% | +6% |
| `--weights`, 2432 x 2432 | 5 | 5.38 | 5.48, 5.87, 5.74, 6.29, 6.06, 5.96, 6.37 | +2% | +11% |
| `--weights`, 832 x 832 | 180 | 4.96 | 5.11, 5.20, 5.44, 5.67, 5.21, 5.49, 5.22 | +3% | +5% |
| `marginals`, 2496 x 2496 | 5 | 5.92 | 5.80, 6.29, 6.31, 6.31, 5.94, 6.50, 5.98 | -2% | +6% |
| `marginals`, 640 x 640 | 180 | 8.33 | 8.74, 8.65, 9.31, 9.35, 8.82, 9.17, 9.31 | +5% | +10% |

Only the new build's first run came right after the old build's, and it was the fastest of the seven in five jobs, so the medians may overstate a loss. That one pair speaks against a loss of a tenth in the plain job. But in four jobs every new run was slower than the old one, and the new build's own runs differ by 8 to 23%. A loss of some percent remains possible, above all with 180 classes.

## What went, and what did not
`Grid` lost `own_planes` and `has_change_costs`, and `read` is no longer anybody's duty. Eight implementations of `read`, five of `costs`, the second grid for the confidence and the second planes in an upload are gone.

The guess was that 300 lines would go. About 1,000 were deleted or moved, but 1,300 came: the terms and the view of a block take 520, and the grids in `raster` lost about 220.

Two shortcuts stay. A source that is stored densely still hands out its own patches. And planes of 16-bit words may have been rounded or clipped, so their source gives the exact costs by `costs_of_words`.

The blocks that learned weights keep for a reader of small patches are now planes of floats, so that they serve under any term. With 180 classes that takes 24 MB more on each thread.
