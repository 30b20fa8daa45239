# What a fleet pays for
<!-- Labeling a grid: Which visits, bytes and instructions a huge job can do without -->

**The problem.** On a fleet, each visit of a tile may cost a request and a decode, each byte of a border crosses a tunnel and goes into the store, and each round ends with idle cores.
We did not know how the solver's work was spread over the rounds.

**How it was measured.** A scratch program ran `Lockstep` on one thread and timed each call of `advance` and `partial_sums`, less the time in `Grid::planes`. The machine had 60 to 500 runnable threads on 32 cores,
and one run's time varied by a third. So we chose by *plane-sweeps* (sweeps times planes, for each pixel), bytes and gaps, which are exact, and by shares of a profile.
*Land* is 2048 x 3072 pixels of town and country from the 180-class watershed of seed 1. *Ocean* is 2560 x 1536 of its open sea, and *bay* 4608 x 3072 that are mostly sea.

## Where the work was
The watershed at 32768 x 32768, with 10,372 tiles of 256 that have data. Times are nanoseconds for each pixel with data.

| Rounds | Tiles visited | Time | |
|---|---|---|---|
| 1 | All | 195 | |
| 2, 5, 6 | 2 | 11 | The hosts. The slowest takes 0.4 s, and in tiles of 512 one second |
| 3, 4 | 3.3% | 17 | Mostly the lifts of clouds |
| 7, 8 | 9.7% | 45 | The lifts of the bay |

So there were 1.13 visits for a tile, and a lift cost 2.3 first visits. There was little to gain in visits or rounds, and we went for their price.

## Each change by itself
| Change | Gain |
|---|---|
| Tiles of 512 | 267 to 235 ns, half the borders, and a tile is one chunk. 16% of the tiles come back, not 13% |
| Seam messages of 12 bits, each depth coded from the nearest of none, half and all of its edge's cap | Borders of 4.72 MB became 2.37, for 0.001% of gap. Nine bits save 8% more and cost 0.005% |
| A two-level tree has its own message on seams | It had walked the tree label by label, which was 4% of the time in tiles of 512 |
| Only chosen labels, and those that tie in a flat area, get exact costs in the proof | Reading those of all named labels had been 4% of the watershed's time, and 8% of the survey's |
| A pass goes group by group, so that a tree's inner loop is that of Potts | About 0.8 to 0.7 ns a plane-sweep, which is within the noise of one run |
| Two and two sweeps in a window and then three, not three, three and four | Plane-sweeps: land 63 to 55, the survey 134 to 119, learned weights 308 to 252 |
| A candidate must come within an eighth of a weight, not three quarters | The survey 152 to 129; land 63 to 67 with the old sweeps, and no change with the new |
| Cells of a large grid are solved an eighth as precisely | The bay's gap did not rise even at a sixteenth |
| No scalar loops in a lift's start, in faces far from a shore, or in finding the labels that touch a cell | They had been 13% of the bay's time and 3% of land's |
| Strips take 8 sweeps, not 12 | Their sweeps had been 14% of the mosaic's time. Its gap is 0.065% with 7, 9 or 12 |

Tiles of 512 are the default only beyond 2³⁰ pixels. Their worst case needs 0.6 GB a thread with 180 classes, and smaller jobs that run in little memory today would be refused.

## Where it ended
The solver's own nanoseconds a pixel, and the whole command's CPU time over that of 38deda38. All are single runs under that load, on the seed that we tuned on. The ratios include the day's faster reading,
and were taken before the last three changes: a candidate's reach from three eighths, lifts without cuts, and the strips' 8 sweeps.

| Job | Before | After | Ratio | Bar |
|---|---|---|---|---|
| Watershed, 180 classes, 8192 a side | 286 | 208, and 181 in tiles of 512 | Not run | 0.2 |
| Watershed, 5 classes | 97 to 118 | 88 | **0.154** | 0.15 |
| The survey, 4096 a side | 468 to 515 | 311 | **0.50** | 0.3 |
| Float logits | 80 to 102 | 105 | **0.22** | 0.15 |
| Learned weights, 180 classes, 1024 a side | 754 to 1,219 | 615 to 669 | **0.65** | 0.4 |
| The mosaic | | | **1.01** | 1 |

## What failed
- **Strips that end where their seams do.** They read no diagonal chunk, and cost under 3% more sweeps. But 756 pixels beside the mosaic's seams were wrong, against 425 without seams, and a strait in tiles of 64 stalled.
  So only seams of 512 pixels or more do without the overhang. We have not measured their trace.
- **Exact costs for the chosen label alone.** No job's gap moved, until we tried the ocean. There a label that nearly ties gains what rounding takes from it, at every pixel, and some tiles lost three times their tolerance.
  That sent them to the other kernel, which starts without flows and left each of them sixty times as much. The ocean stood at 0.23%, where it had converged.
  **A wrong guess:** that the second kernel was the whole fault, and an old one. Now both are mended, and `test_splitting.py` has such a tie.
- **A plain pass at the end of each run,** to round from steadier flows: 69 plane-sweeps on land for 63. One at the start took 72, and no other step or momentum was better either.
- **More turns in a window,** while it is in the cache: 67 to 78 for 64.
- **Fewer cells in a window's second turn,** since the survey ends at a third of the tolerance. The sweeps only moved to the next evaluation. Aiming at the whole tolerance saves 4% of them.
- **More expansion moves along the walls in a sea,** where its gap lies: 0.150% for 0.154%. Longer runs of sweeps do more, so a large grid's lifts now fuse without cuts.

## Stalls
- **`strait-180-t64` went from 14% to 0.9%.** A label that only flows through a blank gains where it enters what it loses where it leaves, so it was not among the 31 that its cells name. A label's lead over the others now counts too.
- What is left there, in `strait-table-t64` (0.57%) and in `bay-strong-wins-t64` (0.42%) does not fall when the cells are solved more precisely. The labels are right. It is about one unit of 16 bits on each seam, or a tenth of one at each pixel,
  so we suspect the words. With pixels in the lanes `strait-180-t64` converges in 6 rounds, but that kernel would raise the mosaic's workspace.
- **The bay in tiles of 256 stands at 0.12% after 24 rounds** (it had 0.155% after 16). In tiles of 512 it converges in 12, and three unsplit squares of its sea in one. So the relaxation is tight enough, and turns between tiles close it too slowly.
  Later visits that overlap their neighbours might. They are not built.

## A panic in the simulator
A graph's tile once panicked on its own last output. The simulator stands for a changed input by inverting an output's bytes, and this is the only program on graphs that reads its output again. No product code had damaged it.
The tile now fails its job as a grid's does.

## On a quiet machine
[The benchmarks page of that release](what-0-4-0-gained.md#the-figures-that-the-manual-gave) has the figures of e3ad1c9c on a fresh seed. Against [those of 1d731fa8](pixels-in-the-lanes.md#on-a-quiet-machine), the ratios of the three jobs that read or learn 180 classes fell by a quarter to a third, and two rose.

- The logits went from 0.14 to 0.27. They took five rounds and not one, and read their input ten times. The seeds differ too, and we have not told the seed from the change.
- The mosaic went from 0.95 to 1.10, and was slower than 0.3.0 in all three pairs. The proof that every map now carries is a suspect.
