# Palettes: a few labels in play, and a bound for all of them
<!-- Labeling a grid: How to work on a few labels of 180, and keep the bound true for all -->

**The problem.** A pass over 180 labels touches 1,150 bytes a pixel, and a tile's messages (75 MB) fit no cache. Yet a
16 x 16 block of the mosaic has about 11 labels that matter. Dropping the others is not allowed: the bound must hold for
the full model. So each block keeps some labels in lanes of their own and *merges* the others into one rest lane, which
costs what its cheapest member costs (`crates/solve/src/sheet/palette.rs`). A poor choice loosens the bound and cannot
break it, and a block whose rest lane wins is read again and widened.

Times are ns a pixel for the whole solver on one thread of a shared Xeon at a load of about 50, the least of two runs.
Runs differed by 30% and more, so small differences mean nothing. Where that was too coarse we counted *work*: sweeps,
looks and widenings, each weighted by its block's width.

## Dense against palettes

| Mosaic | All labels in every block | Palettes | Sweeps, dense | Sweeps, palettes |
|---|---|---|---|---|
| noise 11 | 1,195 | 282 | 3.4 | 3.6 |
| noise 14 | 1,549 | 387 | 6.4 | 6.7 |
| noise 17 | 3,047 | 919 | 13.1 | 13.8 |
| noise 24 (hot) | 2,138 | 1,509 to 2,156 | 10.8 | 12.1 |
| mixed, two seeds | 1,555 and 1,590 | 436 and 511 | 5.9 and 6.9 | 6.5 and 7.4 |

Merging costs hardly any sweeps. In a hot spot it gains little, since blocks there need four to six vectors of twelve.

## Which labels

1. **Cell sums** (0045102). Labels were ranked by how close they came to the best in some cell of 4 x 4 pixels. That
   missed slivers of parcels that only clip a block, and left 90 times the target gap at the first look.
2. **Gain over the quadrant's winner.** A label's *claim* is what it gains, pixel by pixel and up to one edge's cap, on
   the label that wins the 8 x 8 quadrant. A sliver has a large claim even if it wins no cell. This fixed it.
3. **Gain over the labels in use** (d662ac1). When a block is widened, or read in a later round, the rival is the
   labeling itself. The winners are found on a quarter of the pixels, and no dense copy of the costs is made.

The palette is the smallest whose rest lane has few claims left. One limit for all sizes was a mistake:

| Work at noise | 14 | 17 | 24 |
|---|---|---|---|
| 16 caps for every size | 207 | 472 | 904 |
| 64 caps for every size | 176 | 434 | 1,243 |
| **64 caps for 16 lanes, halving with each size** | 180 | 445 | 877 |

Counting a sliver on the block's rim four times saves 4% at noise 17 and 5% at noise 24.

## Wrong guess: several rest lanes

The cheapest of 150 labels is cheap everywhere, so we expected that dealing the rest into 4, 8 or 16 lanes (by label
modulo their number, which costs no shuffles) would halve the widths in hot spots. Built in d662ac1, removed in 70e021b.

| Rest lanes | Work, noise 17 | Work, noise 24 | Border bytes an edge, noise 17 |
|---|---|---|---|
| 1 | 434 | 1,063 | 76 |
| 1, then 16 from 32 lanes on | 441 | 1,173 | 92 |
| 1, 4, 8, 16 | 432 | 1,159 | 160 |
| 2, 4, 8, 16 | 434 | 1,117 | 200 |

Blocks widened as far as before: sixteen more single labels did at least as well as sixteen rest lanes. And an offer no
longer had one common value, so borders grew.

## Tables

At first a table meant all labels in every block. Now a block has its own merged table: two lanes are charged the least
that any two of their members are. A message between two blocks goes by way of all labels, since neither table has the
other's lanes. On the family tree with 25% of asymmetric noise (512 x 512), that took 5,500 ns a pixel to about 3,700
(single runs, under different loads).

We feared the rest lane as a bridge: it is everyone's near neighbour, so a border between strangers can go through it
for less. That is real, but a quarter of the Potts limit on claims is enough (work 307, against 335 with the same limit
and 432 with four times it). Giving claims to labels that merely come close gained nothing (325 to 413). Rest lanes by
clusters of the table were not built.

## Not done

Blank blocks keep all labels, since their label may come from anywhere. With 180 labels, they are the slowest part of
the hard scenes.
