# The gap on the seams
<!-- Labeling a grid: Why ordinary ground needed a second visit -->

**The problem.** A second visit reads and decodes its chunk again. With 180 classes, 144 of the watershed's 156 ordinary tiles of 512 pixels ended round 1 above the tolerance, though they had met their aim inside.
Their seams had 6,530 nats of gap, and their insides 2,520. With five classes the seams had 30. Figures are single runs on seed 1.

## Under a class tree, the guess was too free
A strip gives each label a range of multipliers that will do, and the code picks the shortest. Under Potts the labels' ranges are independent. Under a table they are not: a label that is set low pulls its kin down with it,
and so the edge no longer carries all that it must where a border crosses the seam.

| Gap on four seams, whose energy is 214 | |
|---|---|
| As it was | 83 |
| **A wrong guess:** 12 bits for the guess, not 6 | 80 |
| Another: 30 bits for the tiles' messages, not 9 | 89 |
| Messages that are not lowered | 59 |

Each range's lower end is now raised until no kin can be pulled below theirs. We did not measure that alone, since the kernel changed in the same step.

## With the new kernel, lowered messages lose
A tile that expects no other visit lowers its messages to the least that the guess needs, to save bytes. That cost the old kernel next to nothing. The gap after round 1, in 24 ordinary tiles with five classes:

| | Gap | Borders, kB |
|---|---|---|
| As it was | 0.103% | 140 |
| Strips with four times the sweeps and a tenth of the tolerance | 0.102% | 140 |
| 12 bits for the guess | 0.061% | 143 |
| The same, and no range | 0.062% | 142 |
| **Exact messages** | **0.045%** | 207 |

**A wrong guess:** that the rounding to 9 bits was the cause. With 13 bits the whole watershed's seams kept their gap. We did not find why the lowered messages lose, and now send exact ones from that kernel, which lists few labels.
More than half of a border's bytes are probably its edges' strengths, which could be rounded where a model has fractions. That is not built.

## Seams and tiles without data
A seam without any edge has empty ends, and nobody evaluates it. A tile that is known to have no data reads one pixel, and solves no strip. A copy of the grid may not know that, so an ordinary visit of such a tile leaves the very same record.
