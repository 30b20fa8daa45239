# From messages to a labeling
<!-- Labeling a grid: How to get from messages to a labeling -->

**The problem.** On the mosaic, after eight sweeps, about two thirds of a tile's gap is the labeling's fault and not the bound's. In blanks
and among ties it is all of it. Two tiles that round at the same time may also break a tie in different ways.

## Inside a tile
| Step | What it does | When |
|---|---|---|
| TRW-S rounding | Each pixel in turn, given the labels behind it and the messages ahead | At each look |
| Polish | A pixel takes a neighbour's label if that gains | At each look, along label borders only |
| Fusion | Each connected area where the new labeling differs from the best so far is taken only if it gains | At each look |
| Expansion | A minimum cut for each label in use nearby | Where sweeps have left slack |

Fusion makes every other step safe: any of them only proposes. That is why expansion can serve tables that are not metrics, where its
cut is only approximate. Against the best of 400 roundings of unsplit TRW-S, the gap on `ties-t64` is 0.1% instead of 1.1%, and on `loose-t64`
5% instead of 32%.

Cuts are dear. One tile of the mosaic at noise 14, with the slack as a multiple of its target:

| After sweeps | Slack | Blocks with any, of 256 | Cuts would gain | Their ns a pixel |
|---|---|---|---|---|
| 4 | 10.6 | 49 | 6.3 | 223 |
| 8 | 3.2 | 26 | 2.1 | 88 |
| 13 | 2.3 | 9 | 1.8 | 62 |

A sweep of the whole tile then cost 16 ns. This table was meant to decide when to cut, and showed something better: the slack lies in a few
blocks. So only those are swept, and cuts come last. Run in every round they were 44% of the time on a lake; they now run when they paid last
time, when new slack has appeared, or when the area is small.

## Across seams
| Option | What goes wrong |
|---|---|
| Both sides follow their multipliers | Ties break differently on the two sides, for ever |
| Both sides take the other's labels as given | They swap labels, and no large area can change: each tile alone would pay its whole border |
| **The second side takes the first's labels as given; the first follows the second's message** | Chosen |

We argued against the first two and did not build them. The third is TRW-S rounding with tiles for pixels, one tile a round. It has no cycle, so it
cannot oscillate, and a whole blank changes its label as a wave from its top left.

Later we built the second after all, as an ending. The top left tile decides on the least evidence and never gives way, so now the waves come from the top left and
the bottom right by turns, in phases that grow, and each phase ends with four rounds in which labels are taken as given on all sides. Tiles in trouble work as a chessboard, so
they do not swap. The score against the best of TRW-S, after at most 100 to 150 rounds, with phases of a fixed 8 rounds:

| | `cloud-decoy-t64` | `uneven-t64` | `layers-t64` | `truncated-linear-t64` |
|---|---|---|---|---|
| From the top left | -3515 | -888 | -1275 | +1076 |
| And descent | -3515 | -887 | -1339 | +1192 |
| And from the bottom right | 0 | -41 | -454 | +1186 |

The second corner is what counts. Descent alone gains little.

**Cuts in a hot spot.** Any label that reached a blank could fill it, and noise puts all 180 there: round 1 of `hot-spot-faint` took 12 s, five sixths of it in cuts. Now only
the four labels with the most pixels may, and a wide blank is not cut before round 4. Three such labels gave the same scores as six.

**Wrong guesses.**
- We let the first side break ties towards the second's labels, by one sub-unit an edge. Along a whole side that outweighed the faint evidence
  that had come from far away: `beacon` stalled with every pixel wrong. Without it, it converged.
- We measured a block's slack against its own offers. A labeling that was wrong only at a seam then woke no block, and no cut ever saw it. It is
  now measured with the steering.
- We expected errors to lie evenly. But a tile closes its own gap first, so with 64-pixel tiles at 0.03% the labels differed from the unsplit
  solver's 3.6 times as often beside seams (293 pixels against about 80, six scenes). Now a tile that has had to wake goes on until its seams hold no
  more of the gap than a band of four pixels would: 58 against about 50. It costs such a job 12 rounds instead of 4, and a job that ends in round 1 nothing.
  With the default tile only one pixel in 64 is beside a seam, and mending took a 2048 x 2048 scene of logits from 4 rounds and 15 sweeps to 13 and 30.
  So it is done only with tiles of at most 128 pixels, and fewer than 1,024 of them.
