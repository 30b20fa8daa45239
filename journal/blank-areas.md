# Blank areas
<!-- Labeling a grid: How the right label crosses a cloud -->

**The problem.** In a cloud or a hole all labels cost the same, and the right one is decided by a *flow* from the shore to whatever decoy lies
inside. It must cross tiles that have no slack of their own, and where the decoy only just loses it must fill nearly every edge. The first outside run
failed 29 of 69 small scenes, most of them blanks. Figures are single runs on seed 1 of `tools/scenes`, with 64-pixel tiles unless said otherwise.
"Excess" is how far the bound is from that of 400 unsplit TRW-S sweeps, in the model's units.

## Who works
A tile in trouble spreads *unrest*, which keeps awake the tiles that carry its flow. It goes on only through *wide* blanks, those with as many blocks as
a band across a tile: small ones are everywhere in a network's output, and must not relay a wave.

With unrest, a tile whose turn it is to give has nothing new to work on, so it rests. That is the chessboard of [the seam update](seam-update.md), used
only where it wins. After 60 rounds `strait` had an excess of 4571 instead of 4348, for half the sweeps.

## A current along the seams
Channels stalled: `bay-wins` at 0.35%, where the unsplit solver passes 0.03%. We blamed the diagonal along which sweeps carry belief, and had already sent
one sweep in eight along rows and one along columns. **That was the wrong guess.** Excess of `bay-wins` after 300 rounds (925212f):

| Sweeps along rows and columns | Seams keep a part of each sweep's offer | Excess |
|---|---|---|
| 1 in 4 | no | 506 (stalled at round 243) |
| 1 in 2 | no | 569 |
| 1 in 2 | an eighth | 561 |
| 3 in 4 | a quarter | 590 |

Choosing by block, by pass or by round, or shares of 3 to 1, was no better after 60 rounds, and 32-bit words changed nothing. When so many changes give
one answer, the cause is elsewhere. We printed the flow from a certificate, row by row. The two rows beside each seam were saturated *backwards*.

A sweep left half of its belief with the seam below. The next sweep took it back, carried it a pixel or so along the seam, and left it there again, always
in the same direction. A sweep along rows did the same to a whole side at once. The cure is to make sweeps reversible: the seams give everything back until the
last sweep before a look. Excess (ab30e3b):

| | `bay-wins`, 200 rounds | `strait`, 150 | `cloud-decoy`, 30 |
|---|---|---|---|
| Open seams, with rows and columns | 539 | 1698 | 1930 |
| Open seams, diagonal only | 673 | 4507 | 2213 |
| Closed seams, with rows and columns | 724 | 2543 | 3064 |
| **Closed seams, diagonal only** | 395 | 1404 | 1606 |
| The same, and one round in four along one axis only | 380 | 1434 | |

So the sweeps along rows and columns are gone. The mosaic does not notice either change. It has a price: with the default tile `bay-just-loses` has the same
labels as before, but takes 724 rounds to reach 0.1% instead of 132.

## The shore's palette
`cloud-decoy` had an excess of 505 after 150 rounds, or of 27, depending on how its *labels* were steered. Labels reach the bound only through palettes.
A rest lane can hold the bound back as a fraction, without ever winning a rounding. From round 6, slack alone widens a block: the excess was then 42.

## When the messages do not fit
With 180 labels, a blank's messages are not sparse. Noise leaks in from the shore and sets all the losers a little apart, which takes 1,100 bytes a pixel. A
768 x 768 model may keep 445, and a huge one 12. Blocks that did not fit lost their flow in every round, and `lake-180-just-loses` stalled at 0.19%.

Such a blank is now kept as a *sketch*: the labels that stand out most, each against the mean of the others, a byte each. With 14 bytes a pixel forced on:

| Excess at the end | Blocks dropped | Sketch of 3 labels in 16 bits | And offers mended (below) | 6 labels in 8 bits |
|---|---|---|---|---|
| `lake-just-wins` | 2198 | 27 | 19 | 20 |
| `lake-table-just-loses` | 1108 | 414, wrong label | 92, wrong label | 7 |
| `lake-180-just-wins` | 16780 | 17931 | 266 | 266 |
| `cloud` | 9477 | 1629 | 690 | 336 |

The last two columns were cut off after 40 to 60 rounds. An offer that is too long used to keep its best labels and lower the others to one value. But a
decoy that loses stands out as the *worst* label, and its flow was wiped out at every seam. Now the labels that lie closest together are the ones merged.

## What still misses
- **A flow that needs every row.** `strait-t64` ended at 1.5% and `bay-wins-t64` at 0.14%, where TRW-S is within 0.1%. We guessed that shares which follow a tile's
  shape, or mirrored sweeps, would help. What did was [to solve the flow as a flow](flows-through-blanks.md).
- **Noise in which all labels compete, in a huge model.** There is nothing to sketch. With the smallest budget forced on, `hot-spot-faint-t64` stalled at 1%
  and `cloud-decoy-t64` at 5%, measured before the offers were mended. Only those tiles suffer, and the bound stays true.
