# A band that stays in the cache, and tables that skip their rows
<!-- Labeling a grid: Why all cores were slow together, and what makes a class tree cheap -->

**The problem.** The mosaic had to take 0.8 of the time of 9374bb4, and class trees of two and three levels at most 3 and 4 times
the time of Potts, where they took 6 to 9. `benches/pixel_cost.py` prints these figures.

Two machines appear below. The *desk* is a Zen 5 with AVX-512, at a load of 20 to 80 from other work. The *server* is a Zen 3 with
AVX2 and 32 cores, with nothing else of ours on it. On the desk, whole runs varied by a factor of two. What did work there was to time
every call of every kernel, run the job ten times, and add up each call's least time. That was steady to about 5%.

## We tuned the wrong thing first
The first hour went into instructions, and on the desk it took the mosaic to 0.82 of its time (bfdc3a2). On the server, one thread took
0.86, 1.01 and 0.92 of the old time, and **32 threads took 1.03, 0.99 and 1.06**. There a pixel cost 900 ns of CPU with all cores at work,
against 370 alone. A tile's costs and messages are 8 MB or more, and each pass fetched them from memory: about 3.5 KB a pixel in all.
The main job keeps every core busy, so the figure for one thread had been hiding what it waits for.

## The sliding band
Sleeping blocks already let any set of blocks be swept as an exact block step on the dual. So the first visit now slides a band of a few
rows of blocks over the tile, sweeps it at each step, and rounds the row that is about to leave it. A block comes from memory once for
each evaluation, and not five to thirteen times. CPU seconds for `mosaic:8192x8192,seed=9` on the server's 32 cores:

| | Three runs | Sweeps, on another seed |
|---|---|---|
| 9374bb4 | 59.3, 62.2, 62.4 | |
| The new kernels, whole passes | 64.3, 65.8, 62.3 | 4.13 |
| The same, reading 2 blocks at a time, not 8 | 57.5, 65.1, 64.0 | 4.13 |
| Bands of 2 rows | 38.2, 39.1, 40.2 | 4.72 |
| Bands of 2 rows, reading 2 blocks at a time | 39.2, 38.2, 37.7 | 4.72 |
| The same without prefetching | 41.3, 41.2, 41.8 | 4.72 |
| **Bands of 3 rows** (also reading 2, which we did not keep) | 38.7, 38.6, 36.5 | 4.59 |
| Bands of 6 rows, reading 2 | 41.1, 40.9, 43.3 | 4.51 |

The band needs a tenth more sweeps, because a row is left before it has heard the last of the row ahead. On one thread that cancels what
the cache saves. Later visits keep whole passes, since the gap that is left for them has to travel.

Sliding a band of four rows two at a time saves 3% of that work, for a larger band. Bands of four rows that do not overlap leave the gap
lined up along their borders, and the job took three rounds. We first tried sweeping each block two or three times in a row, with its sides held.
That needed a third more passes, and was no quicker on the desk.

## Tables
A row of the table was skipped if it could lower the message nowhere. But every row lowers its *own* label, so in a class tree no close
competitor was ever skipped. Now the diagonal is one vector instruction of its own, and a row is tried only if it can lower *another* label.
Siblings never can. Under trees with families of 15, 96 to 98% of the messages need no row but the best label's and the rest lane's.
With groups of 5 inside those families, 75% do. The rule needs no tree, and a table with 25% of noise gains too.

The leads of a merged table are now picked from the model's, not worked out for each block. Between two blocks, a message used to go by way
of all 180 labels. Now only the rows that some edge of the side needs are merged for the receiver. Together these halved the time, with the same bits.

- **Small tables of stereo became 1.4 to 1.7 times slower**, since there most labels contend and no branch is predictable. A table of at most
  32 labels without siblings therefore still tries every row.
- Making the Potts step for a whole diagonal, and then the table's, shortens the chain of dependent instructions. It saved 15% of the passes, too little for a second loop.
- Narrower first palettes did not pay. Limits on the rest lane of 2 to 4 times today's cut the work by up to a quarter where siblings cost a whole
  edge, and raised it by as much or more where they cost a third. The rest lane is everyone's sibling, so a border between strangers can pass through
  it cheaply. One rest lane for each family in use should mend that. It was not built.

## Instructions, in ns a pixel on the desk

| Change | Before | After |
|---|---|---|
| Screening on signed scores, 32 at a time, with all 180 sums in registers and no halving | about 35 | 21 |
| The mosaic's classifier under AVX-512, with its weights in registers | 21 | 16 |
| The same under AVX2, in bytes: a family's part in 32 bits, and each class's own in 16 | about 49 | 40 |
| Encoding seam messages, which stops counting a common value's misfits once it has lost | 4.5 | 3.7 |

Not worth their code, or not what we expected:
- Reducing eight pixels' maxima together (6962cba) and gathering for eight together (609e3c6) need fewer vector instructions on paper. They were
  10% and 50% slower than a pixel at a time, from spills and bounds checks.
- Padding each pixel's scores to 192, so that loads are aligned, saved 3 ns and would have changed every reader.
- A short cut in rounding for pixels inside a region, and letting a block fetch its messages where the sender used to deliver them, gained nothing that we could measure on the mosaic. Both are still there.
- Four sweeps of the strips for six, or a first aim of 0.93 for 0.85, save 2 to 3% of the work and use up the margin to a second round.
- LLVM undid a `pavgw` that was followed by a constant shift, and added in 32 bits. The shift is now a field that it cannot see through.
- On paper, pixels across the lanes would make trees trivial and palettes any size. A square block keeps only half the lanes of a wavefront busy, so it was not built.

## Where it ended
On the server, all cores take 0.59 to 0.66 of the old time, and the trees 2.3 to 3.0 and 2.5 to 3.5 times that of Potts. **One thread missed its bar**, at 0.74 to 1.06.
Under AVX2 a quarter of its time makes the mosaic's scores, a fifth goes to passes, and a sixth to screening. Nothing else is much above a tenth.

**Flat logits missed theirs on six jobs of ten.** Blocks no longer keep all 180 labels, and the jobs that took longest are four to eight times as fast. A job that
took a few rounds before gains little: keeping and reloading messages is a fifth of its time, and cuts a tenth or more. [The figures](the-figures-of-0-2-0.md#what-a-pixel-costs).

## An old bug
A property test, run with more cases than usual, found a bound that fell between two rounds, and it did so on the old code too. Costs have 16 bits.
Under edges above 16,383 that is less than four edges, so the unused lanes beyond the last label could win. The bound stayed true, but was needlessly low.
Those lanes now cost enough to lose always.
