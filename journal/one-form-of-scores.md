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

The runs are short, and one build's differ by up to a third. Three of the plain job's medians are about a tenth higher than before, with ranges that overlap: 177 to 227 against 176 to 237 with 5 classes, and 407 to 512 against 440 to 501 with 180. So these runs neither show nor rule out a loss of that size. With 5 classes the terms gain nothing, and `--previous` still adds over a third. Learned weights and marginals were not timed.

## What went, and what did not
`Grid` lost `own_planes` and `has_change_costs`, and `read` is no longer anybody's duty. Eight implementations of `read`, five of `costs`, the second grid for the confidence and the second planes in an upload are gone.

The guess was that 300 lines would go. About 1,000 were deleted or moved, but 1,300 came: the terms and the view of a block take 520, and the grids in `raster` lost about 220.

Two shortcuts stay. A source that is stored densely still hands out its own patches. And planes of 16-bit words may have been rounded or clipped, so their source gives the exact costs by `costs_of_words`.

The blocks that learned weights keep for a reader of small patches are now planes of floats, so that they serve under any term. With 180 classes that takes 24 MB more on each thread.
