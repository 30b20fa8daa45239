# Gaps that do not close
<!-- Labeling a grid: How weather came to take a third of the rounds and of the state, and what is still missed after round 1 -->

**The problem.** [The local schedule](a-local-schedule.md) missed four things: a quick stall at the old energy, the gaps of `layers` and `maze`, a network's logits in a third of the old time, and each area's best labels.
Figures are single runs on seed 1, on a busy machine. [The performance page](the-figures-of-0-2-0.md#on-one-machine) has those of fresh seeds.

## Stalling
[Fusion by a cut](a-shorter-attempt.md) brought the energy below the old solver's. That left room to stop sooner, but every way of doing so also stops scenes that would have converged.

| Attempt | Seconds for five scenes that stall (old: 267) | Other scenes that then miss 0.1% |
|---|---|---|
| Fusion by a cut in descents | 50 | 5 |
| A patience of 10 rounds, not 20 | 36 | Not run |
| A patience of 12, progress that reaches a quarter as far, 8 sweeps a visit and no expansions | 11 | 13 |
| The same with the old patience | Not run | 7, and `scribbles` is 25% off |
| **A large gap must fall faster. A stuck tile sweeps half as much, and expands only if it is flat** | 34 | 4 |

`ties-many-t64` once ran 300 rounds at one gap. Tiles that hovered about their aim kept lowering a tiny debt by a twentieth, and that counted as progress for the whole area. A quarter of a tile's gap now always counts, which took the scene from 542 rounds to 228.

**The time is still missed,** in seven of ten runs on fresh seeds, so seed 1 had flattered us. Counting a neighbour's progress only if it has a third of one's own gap took `frustrated-t64` from about 3 s to 1, which still misses,
and nearly doubled the gaps of two other scenes. It was not kept.
Progress is judged tile by tile while waves of labels pass, so in sixteen small tiles some gap is always dipping. An area's own sums would be steady, but nobody adds those up (see below).

## `layers`
Its table all but forbids half of the changes of label. Flatness was measured against the largest penalty, so noise looked flat, and the attempt left huge messages that then unwound by 0.003 points a round.
Without the attempt the small scene took 39 rounds, not 345. Measuring against the *median* penalty mended that (7a3e9fe), but changed every ordinary table too, and one grid of one-pixel tiles then came to rest further from the LP than its test allows.
The scale is now the largest penalty, but at most four times the median. Both sizes then converge on seed 1. On a fresh seed both stall at 0.2%, so this is **better, and still missed**.

## `maze`, and the large `beacon`
One pixel decides the label of a whole blank, so its evidence for each other pixel is far below one unit, and labels must be handed from tile to tile. In the maze they must go left and right by turns.
The small maze was solved on seed 1, and fresh seeds showed that the shorter attempt had broken it on six of ten. Holding an area for 8 or 10 rounds after news mended nine and ten of them. So did letting news count for two rounds, which was kept, and costs a survey about one round.
The large maze keeps its gap. That did not change with news that holds an area for 5 to 7 rounds, labels that follow the messages on all of the coarsest level, fusion by a cut, or a patience of 10 or 20 rounds. The large beacon gets its labels, but retires with a bound that is 3 or 4 units short of 20.

## A network's logits
| Rounds for three scenes, at smoothing 1 and at 3 with a guide | |
|---|---|
| Before | 27, 46, 11, 38, 12, 85 |
| No attempts at all. It takes as long, and is ruinous under weather | 13, 45, 11, 26, 12, 32 |
| Every visit is thorough, which takes a tenth longer | 26, 42, 7, 32, 8, 69 |
| Wider palettes wherever there is gap | 27, 44, 11, 37, 12, 85 |
| **Twice the sweeps before each evaluation, and the whole ring of blocks awake** | 25, 37, 7, 31, 7, 67 |

Visits had been giving up after a sweep or two, because three evaluations of a few sweeps each had gained little. The last scene is still slow. Its labels are final by round 24, and the bound of one narrow strip along a seam then rises by
the same small amount in each visit. **A wrong guess:** that a rest lane holds it back. Widening every palette there changed nothing, and we did not find the cause.

## Each area's best labels
**This is not built.** Inside a tile, labels only improve. But an area that spans a seam can change only by passing through worse labelings, and the job keeps the best *round* of the whole model.
An area that retires earlier is left with its last labels. On eight small scenes, the last round's energy was above the best by:

| `scribbles`, `ties`, `ties-many`, `loose` | `truncated-square` | `frustrated` | `strait` | `canal-loses` |
|---|---|---|---|---|
| 0 | 0.07% | 0.09% | 5% | 39% |

| Design, weighed on paper | Why not |
|---|---|
| A second labeling that each tile improves by turns, with its neighbours' as given | It never gets worse, but no patch that spans a seam ever enters it. That was measured before: 42% on `scribbles-t64` |
| Two tiles agree on a patch | A patch of three tiles is stuck as before |
| Tiles flood each patch's gain, and all switch in one round | Exact, but each change waits for the patch's diameter, a lift included, and a border has no bounded size |
| Checkpoints that are compared in the same way, with a rollback when an area retires | Sleeping tiles must relay and roll back too, every stall takes two phases longer, and a dense model is one patch that never closes |
| The controller adds up each area | Its sums are a few hundred bytes, and a survey has thousands of areas |

The fourth is the one to build if the loss matters to someone. What is built is the report: `done` says how many tiles retired, and how much of the gap they hold.
