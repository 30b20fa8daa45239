# Coarse to fine
<!-- Labeling a grid: What replaced the flows, and the switches on a model's size -->

**The problem.** `tools/survey.py` at 8192 x 8192 cost 5,318 CPU seconds with weather on a tenth of its area, and 101 without. Messages cross
a flat area at a few pixels a sweep, and the [flows](flows-through-blanks.md) that were meant for this did not even run on it.

Below, the *features* are the survey's four sheets with a cloud, a sea, haze and holes. Gaps in "k" are thousands of the model's units. The
four sheets together may keep about 800k, of which their ordinary ground takes 390k. Figures are single runs on a busy machine.

## The levels are ordinary subproblems
A level is a `Grid` in memory with 32-bit words, so sweeps, palettes, tables, rounding, cuts and the seam's code all serve it, and it has the same bits on every
instruction set for nothing. A solver of its own in floats, as in the prototype, would have been a second copy of all that. We did not build it.

The first draft (7d8f454) had cells of 16, 8 and 4 pixels for 8, 8 and 6 rounds. It took two seeds from 1.8% to 0.114% and 0.101% with one more visit to the pixels.

## Momentum
A bay seven tiles long still had the wrong label after 100 rounds on the coarsest level. Exchanges across seams are a diffusion, which needs about n² rounds for n tiles.
We weighed passing whole coarse models from tile to tile, so that each could solve the area unsplit. With 180 labels that is megabytes a border. Momentum is
twenty lines (0bcc4dc). With 60, 20 and 20 rounds on twelve small scenes:

| Momentum | 0 | 0.7 | 0.85 | 0.95 |
|---|---|---|---|---|
| Scenes that miss their label or their gap | 11 | 8 | 8 | 8 |
| Gap of `bay-wins-t64` | 0.72% | 0.44% | 0.27% | 0.36% |

**A wrong guess:** that the other eight needed still more rounds. Their coarsest level had converged in 14. The tile on the shore had only a sliver of the blank, took no part, and so
never passed on what the shore could supply. Now a tile joins if round 0 found its *seam* to be flat. Taking such a neighbour's labels as given did about as well, and is not in the code.

## Labels must hold together
The bound is the easy half. A picture of a masked hole, round by round, showed nine tiles agree on the coarsest level and then flip one by one on the finer ones, while the
multipliers were settling. So labels follow the messages only while the coarsest level is open. From then on the neighbours' labels count for 8, 7 and 6 eighths, and tiles relabel by turns.

| The gap of one sheet with holes after its lift, eight cases | Least | Median | Most |
|---|---|---|---|
| Trust of 6, 5 and 4 eighths, and no patience | 278k | 420k | 779k |
| Trust of 8, 7 and 6, and a patience of six rounds | 204k | 280k | 411k |

That trust pins a boundary where it crosses a seam on the coarse grid. So within one cell of a change of label, only the message counts. That took 6k off the sea,
and mended the 5 to 15 wrong pixels of the noisy lakes.

## What else was tried
| Idea | Result | Kept |
|---|---|---|
| A level of 2-pixel cells inside the last visit (ac43715) | 12k less on the sea and 11k on the cloud, for a third more time in that visit | No |
| A face has the strength of the weakest line of edges near it | It finds walls and coasts. But it also slid *behind* a shore, and `bay-loses` got the wrong label with a coarse gap of 0 | Only over tied pixels |
| The rest lane is eight times dearer on cells | Half the time on the two finer levels, since land no longer needs 180 lanes. Beside a flat area it cost the cloud 60k | Away from flat areas |
| Cells' messages along the whole seam | 55k more on the features than using them only where it is flat | No |
| Lifting into every block | No difference | No |
| Expansion moves in the lift | About 90k less on the features | Yes |

## What it does not do
The proof that a bay's decoy wins, or where two labels meet in a strait, needs a flow through every edge of the channel. The flows found that, and this does not: such scenes end as `stalled`
with gaps of 0.2% to 15%, and a strait may have its boundary in the wrong place. Margins of 2% are below what 16-pixel cells resolve.

## What was traded for time
The finer levels went from 6 and 4 rounds to 4 and 3, with about half the sweeps, and the lift from 24 sweeps to 12. That raised the features' gap from about 0.102% to 0.110%.
Not widening palettes in the lift raised it to 0.119%, and was not kept. One of two fresh seeds then ended its lifts at 0.109% for the whole survey, and needed twenty more rounds. More sweeps in the lift
took 0.001 points off that, more rounds on cells 0.003, and an aim of 0.75 instead of 0.85 in round 1 took 0.007. The ground is the cheapest place to find gap, so that aim is now 0.7.
