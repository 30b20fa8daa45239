# Flows through blanks
<!-- Labeling a grid: How the right label crosses a cloud -->

**The problem.** [Sweeps alone](blank-areas.md) left three channels unsolved, and one of them with wrong labels after 1,000 rounds. In a blank the dual is
a flow that must fill nearly every edge over hundreds of pixels. Sweeps move it by diffusion, inside a tile and between tiles, and four ways of tuning
them had changed little. So we stopped tuning: one label against all the others *is* a maximum flow (`sheet/flow.rs`), and we solve it as one.

Figures are single runs on seed 1 of `tools/scenes` (5 for scenes that are new), as rounds to the end. Times are CPU seconds on a busy host.

## The options
| Option | Why not, or why |
|---|---|
| Momentum on the messages | Turns n² rounds into about n, but a step may lower the bound, and it doubles the state. Not built |
| The labels alone, by moves over whole blanks through the tallies | Leaves the gap, which two of the three missed. A directive also takes 16 rounds. Not built |
| A coarse level | Blocks cannot see a cut that is one column wide. Not built |
| **Push-relabel in each tile, steered across seams by its neighbours** | An exact ascent step, so every guarantee stays. Five bytes an edge before compression |

We did not reuse the search trees of `labels/cut.rs`: a decoy is 100,000 deficits of one unit, each of which would need a path of its own.

## Four tries
| `strait-t64` | Bound above the optimum | |
|---|---|---|
| Sweeps alone | 1.5% after 1,000 rounds | |
| Flows, with messages averaged between the two passes | 4,757 after 60 rounds | Nothing crossed a seam |
| And losers may be taken back out through a seam | 786 after 60 | 1,266 after 20, and then a crawl |
| Losers handed forward exactly, in place of the average | 164 after 60 | |
| **Scents in place of distances** | 0 after 39 | |

- **The losers were in the way.** A pass drives the surplus of every losing label as far as it can, so that label fills each edge one way. The flow then
  has no room the other way. At a seam it is worse, since a tile has just taken all that the seam believes.
- **An average rounds.** It left a unit of deficit here and there, 15 of the model's units in each tile and round, and every tile took itself for a sink.
- **Distances were the textbook, and our wrong guess.** Sweeps leave crumbs of deficit everywhere. A flood of 3,000 turned south for a crumb of 37, and wandered.
  A scent is a distance with a head start for large deficits.

## Labels from scents
With a nearly exact bound, `bay-just-loses` then ended as converged with 309,900 pixels wrong. An exact flow leaves ties nearly everywhere, and no tile
gains by changing alone. But a pixel that can reach a deficit must have its label, so seams are now steered by the leading scent. Two things lie about that.

- **Echoes.** A scent outlives its deficit by up to 45 rounds. Asking for a large lead made `twins-just-loses` stall with the wrong labels, and a small one
  took `lake-just-wins` from 9 rounds to 30. An echo fades in every round and a true scent does not, so only one that has not faded may lead.
- **Cracks.** We ran a huge model with a blank for the first time: 4800 x 4800, a noisy lake 1,500 pixels wide, and a decoy that wins by 2%. It *converged*
  with the decoy missing. There a tile keeps 12 bytes a pixel, and the sketch's rounding opens a full cut a little in every round. The shore's scent came
  through, and held the wrong label in place. Now a scent needs a 32nd of the room that the way back has. With 12 bytes forced on, two of four small noisy lakes were
  wrong before, and none with any limit from a 16th to a 128th. Muting a label whose surplus is still moving did not help, nor did making echoes fade faster.

## What it gave
| Scene | Sweeps alone | With flows |
|---|---|---|
| `strait` | wrong or 1.9% off after 1,000 rounds, 170 s | 29 rounds, 11 s |
| `bay-wins-t64` | stalled at 0.14% | 159 rounds |
| `bay-just-loses` | 726 rounds, 84 s | 53 rounds, 10 s |
| `maze` | stalled at 5.3% | 24 rounds |
| `lake-noisy-just-wins` | 200 rounds, 103 s | 30 rounds, 33 s |
| `pond` | 134 rounds, 17 s | 15 rounds, 5 s |
| `scribbles` | 69 rounds, 5 s | 76 rounds, **19 s** |

These were taken as the work went on, before the cracks were closed. A round in a blank costs two to three times what it did.

Also tried, on channels: routing the weakest scent first or one label at a time (several stalled), sending surplus only to the best exit (the same), and two
sweeps a round in place of nine (no clear change).

## Under a table
There a label cannot flow without the labels near it. Moving it alone did harm: `lake-table-just-wins-t64` took 164 rounds for 64. So the labels within some
penalty of the wanted one move as a set, in up to four nested sets, each with a flow and a scent of its own (`sheet/levels.rs`). An edge's rooms come from two
messages, one from inside the set and one from outside, so the table need not be symmetric or a metric.

| Rounds and CPU seconds | Sweeps alone | Sets from the start | **Sets from round 256** |
|---|---|---|---|
| `strait-table-t64` | 2.2% off after 1,000, 71 s | 30, 6 s | 310, 26 s |
| `bay-table-just-wins-t64` | 0.2% off after 1,000, 37 s | 306, 25 s | 579, 33 s |
| `bay-table-just-loses-t64` | 1,000, 36 s | 148, 13 s | 438, 22 s |
| `lake-table-wins-t64` | 58, 3 s | 13, 3 s | as sweeps alone |
| `lake-table-just-wins-t64` | 59, 3 s | 78, **17 s** | as sweeps alone |
| `hole-linear` | 179, 60 s | 125, **123 s** | as sweeps alone |
| `hole-square` | 134, 56 s | 192, **243 s** | as sweeps alone |

A round with sets costs about four times as much, and turning their loops into vectors hardly changed that. From the start they made several scenes that sweeps
can solve much dearer. So they wait until round 256, and a job that ends sooner keeps its answer. We chose that round knowing when the catalogue's scenes end,
and tried no other. A trigger that watches the gap would serve channels better. On a second seed (770413), the large `bay-table-just-wins`, which sweeps alone
end in 337 rounds and 75 s at 0.084%, now takes 374 and 107 s and ends at 0.030%.

## What still misses
- **Under a table of more than 16 labels**, a set flows only between blocks that keep the same labels apart, all of the set among them. No such channel has been measured.
- **A channel that is full along its whole length**, as `bay-wins` is, has a tail of 100 to 300 rounds. The last room zigzags across a seam, a round for each turn.
- A scent carries about 40 tiles, and unrest 32. Nothing wider than 6 tiles of 256 pixels, or 8 of 64, has been run.
