# A local schedule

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
