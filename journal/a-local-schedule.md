# A local schedule
<!-- Labeling a grid: What replaced the flows, and the switches on a model's size -->

**The problem.** After round 1, everything hung on global switches: a tolerance that was halved for all tiles and came 16 rounds late, four kinds of patience, a budget of state that was
divided by the model's size, and rules that changed at 22 megapixels and at 1,024 tiles. A cloud in one corner set the cost of the whole job, and tests ran another algorithm than a huge job did.

## Who wakes
| Option | Why not |
|---|---|
| A tile wakes if its own gap is over the tolerance | The good tiles cannot make up for the poor, and nobody wakes the neighbour that a poor tile needs |
| A threshold that falls with the round | A sleeping tile is not asked again, and rounds pass idle until the threshold reaches it |
| The controller names the worst tiles | Its word takes 16 rounds, and no tile could be audited from its neighbours alone |
| **A tile answers for half of its own gap and a share of its neighbours'** | Chosen. The shares add up to the job's gap, so some tile works until that is met |

The first three were weighed on paper. Tiles work by turns, which [does most for its work](seam-update.md).

## Lifted areas rest
A sea has little energy, so it is still over its own tolerance when the job as a whole is within it. Areas finish their attempts at different rounds, and the early ones went on
polishing while the job waited for the last: 309 visits and 23 CPU seconds on a survey whose first round took 12. Now a lifted area rests until the controller has seen all attempts end and the gap still open.
That costs 16 idle rounds in a job that needs it, and is the one global order that an ordinary job may meet.

## A labeling that never gets worse
We wanted this by construction, and it can be had: if a tile takes all its neighbours' labels as given and works by turns, no round raises the energy. But no area that spans a seam can then change.
Gaps with a patience of ten visits (0bcc4dc):

| Steering at the seams | `scribbles-t64` | `uneven-t64` | `cloud-decoy-t64` | `ties-t64` |
|---|---|---|---|---|
| Labels as given | 42% | 8.0% | 1.4% | 1.7% |
| A mix of labels and messages, with more trust as progress slows (and twenty visits) | 5.6% | 5.4% | under 0.1% | |
| **TRW-S's order across tiles, in phases that end with descent** | 0 | 0.098% | 0.100% | 0.145% |

Keeping the best labels of each area exactly would need a sum over every connected patch that two labelings differ in, which takes as many rounds as the patch has tiles. We did not build it. What holds is less:
an area that sleeps keeps its labels, a lifted one holds them, every area ends with descent before it retires, and clients only ever see the best round.

## Who retires
At first each tile retired by itself. It then no longer followed its neighbours, and four of fifteen hard scenes stalled between 0.13% and 0.19%. Now tiles hear of each other's progress, and an area retires as one (1da4f23):
all of those converge. Progress is a fall in the *debt*, not in the gap, so a scene close to its tolerance goes on for small gains and a hopeless one does not.

A first rule took any doubling of a gap for news, and flickering labels then kept four scenes going to round 1,000. Now it must be twice the highest so far, which can happen only so often.

## A tight tolerance
At `--tolerance 0.0001`, `mosaic:4096x4096` ends round 1 at 0.019%, and more than half of that is on the seams. CPU time against the default tolerance:

| Round 1 | Ratio | Rounds |
|---|---|---|
| Keeps messages only in tiles that are far from their aim | 3.7 | 5 |
| Keeps none, and guesses the seams with 24 sweeps | 2.6 | 4 |
| **Every tile keeps its messages, so a second visit wakes only the blocks in trouble** | 2.3 | 4 |

That has a price: 1.7 MB of state a tile, so a huge job at such a tolerance needs far more disk. The last errors also lined up along the seams, 133 against about 47 on other lines. Waking every block with any gap,
and counting the seams' gap three times, brought that to 115, which `tests/test_splitting.py` passed or failed by chance. A lower aim for later visits and a better guess did next to nothing.
Rounding rounds 2 and 3 in the chessboard's order, the first colour by messages and the second by labels, brought it to 99 against a limit of 110, and saves a round.

## A gap that cannot close
The aim was a quarter of the old time, at an energy within 0.2%. **It is missed.** The energy of a loose model goes on falling for hundreds of rounds, so stopping sooner only trades one figure for the other.
Relabeling rows and columns by the Viterbi algorithm is a real gain on the frustrated scenes, and does little for the random tables. Single runs on a busy machine, with 12 sweeps a visit:

| Scene | Old seconds | New seconds | Energy against the old |
|---|---|---|---|
| `loose-t64` | 28 | 3.1 | +0.07% |
| `loose` | over 60 | 8.9 | +0.93% |
| `frustrated-t64` | 4.6 | 4.1 | -0.56% |
| `frustrated` | 24 | over 19 | -0.74% |
| `ties-many-t64` | 14 | 9.3 | -0.04% |
