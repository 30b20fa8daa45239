# A shorter attempt, and a smaller one
<!-- Labeling a grid: How weather came to take a third of the rounds and of the state, and what is still missed after round 1 -->

**The problem.** On a cluster, a quarter of the survey (seed 7731) took 73 rounds, and rounds 38 to 71 gained nothing. The whole survey was refused for the state that its flat tiles keep.

The survey repeats eight sheets, so one row of them (2048 x 16384 pixels) shows the same 73 rounds in half a minute. `crates/job/examples/labeling_rounds.rs` prints each round's time and bytes.
Gaps in "k" are thousands of the model's units. Figures are single runs on a busy machine. The settings were chosen on the seeds 7731, 11 and 12, and on seed 1 of the hard scenes.

**A wrong guess:** that those rounds were a second attempt. They were the haze's first. Its parcels are too small for cells of 16 pixels, so its gap on them swung between 500k and 900k for ever, and some
tile's swing always looked like progress. Each such tile sent its whole area back for eight rounds, with a patience of four more.

## What made the attempt good enough
| The gap after the lifts, over three clouds and three sheets with holes | |
|---|---|
| As it was, in 30 to 39 rounds | 910k |
| Twelve rounds on the coarsest level, labels following the messages in the first eight, and fusion by a cut | 879k |
| Labels follow the messages in all twelve, and change in every round | 672k |
| 24 sweeps a round on that level, not 8. They cost next to nothing | **547k**, in 22 rounds |
| Nine rounds on that level; or two and two on the finer ones, not four and three | 603k; 612k |
| Labels go on following the messages on the next level | 782k |
| Half the trust on the finer levels; or full trust | 1,070k; 930k |
| Half the sweeps in the lift | 961k |

**We looked at the map,** and most large holes had a rectangle of a wrong label at their shore, which cost about 100k. The cells had been right, and the lift had made it worse. Fusion took or left each
*connected* area in which two labelings differ. A rounding that mended the blocky shore, and was wrong next to it, was one such area, and won on the whole. Fusion is now a minimum cut (270d586),
which can take any part. It also lowered the energy of the models whose gap cannot close, by about 1%.

A tile now holds its area back for six rounds, only in a round in which its own gap moves, and only for a gap above 32 times the tolerance. Hysteresis at the end of the coarsest level helped the holes as much as it hurt the clouds, and was not kept.

## No idle rounds
Lifted areas used to rest until the controller had seen all attempts end with the gap still open. That order took 16 rounds to arrive.

| Option | Why not |
|---|---|
| They never rest | A sea cannot meet a tolerance of its own small energy, so it polishes for as long as the slowest attempt lasts |
| A shorter lag | The lag is also what lets tiles run ahead of a frozen machine |
| A flat tile is allowed a fixed gap | The right amount depends on how much of the scene is ordinary ground |
| **Round 1's unused allowance is shared out over the flat tiles** | Chosen (4c1d58c). The controller knows it after round 1, so it arrives in round 17, just before the first lift |

Only the last was built. It makes a flat tile's effort depend on the rest of the scene, though not on its size. The directive now carries its own short history, and each output the directive that it was made under, so an audit can replay any tile.

One row of sheets now takes 22, 28 and 31 rounds on the three seeds, and ends at 0.082%, 0.079% and 0.088%.

## What a flat tile keeps
| Mean kB for each tile that has ever kept a state | Coarsest level | At the lift | Time of a round on the coarsest level |
|---|---|---|---|
| As it was | 580 | 1,200 | 1 ms |
| The whole state compressed in every round (three seeds) | 230 | 520 | 9 ms |
| **Each level compressed once and apart, costs clipped, and flows in 7 bits** | 280 | 370 | 1.3 ms |

Flows in 6 bits did as well as in 8, since their rounding is an error between neighbouring cells, which sweeps remove. **Messages across a seam are different.** In 10 bits they halved the largest borders and
left the survey's gap as it was, but three bays stalled at 0.2% to 1.3%: they are rounded one way, and momentum adds that up. They stay exact.

A round on cells no longer touches the tile's output, so labels are saved twice, not twenty times. A tile keeps at most 4 MiB of its pixels' messages, where it kept 8. That, and a bound on the workspace that
is written phase by phase, give small nodes their slack back. `tests/workspace.rs` in the crate weighs the bound against the allocator: the worst data that we could make takes 91% of it.

## What fresh seeds showed
Three surveys took 1.8 times the clear one, and a fourth (88104) **3.4 times**. Its ordinary ground leaves little to share, so some 70 lifted tiles polished for fifteen rounds while one attempt went on.
The schedule before this one took 83 rounds and 60 CPU seconds on it, and this one takes 43 and 78. So resting was the cheaper on one machine, and this is the quicker on a cluster.
