# Tiles that take turns
<!-- Marginals and learning on grids: How twelve large scenes of 180 classes are learned in minutes -->

**The problem.** Twelve scenes of 512 x 512 from the mosaic, with 180 classes, took 86 rounds and 1,318 s of a busy core. At that rate twelve of 5,000 x 5,000 would take 35 hours, and their messages 220 GB, rewritten in every round.
A perfect kernel could gain 10 to 16 times. So the work had to shrink: a step does not need 300 million pixels, and a pixel does not need 180 labels.

A prototype without seams had shown both gains: 7 to 14 times from a rotating share of the tiles, and 12 times from palettes. What it left open was the seams, and what `converged` means.

## The design
| Question | Options | Choice |
|---|---|---|
| How long is a tile awake? | Two to four rounds, with its messages as state; or one round of more sweeps | One round. The prototype's maps were no worse so, and then there is no state at all, no palette to carry over, and a tile can be lent freely |
| What crosses a seam? | The borders of changes that marginals have; or whole cavities | Whole ones, as the five greatest labels of each, or eight in tiles under 128 pixels. A change must be read exactly once, which a sleeping tile cannot do |
| One border for both inferences? | It would halve the bytes | No. The gradient is their difference over 0.05, so evidence would stop at each seam. For the same reason a weight has 11 bits and not 8 |
| The result | A running average of the weights; or a rate that falls to 0 | The falling rate. The weights that a round reports on are then those that `fetch` gives |
| `converged` | The sum of a pass's rounds; or one more round of all tiles at the last weights | The closing round. It costs as much as the training, but its objective and gradient belong to the weights that are written |

Palettes needed no kernel of their own. Under Potts a label that the next block lacks adds only to a message's floor, so the old passes, with 16 lanes and a permutation at each block's edge, solve the restricted model exactly.

## Figures
One thread of a machine with three runnable threads for each core, so times are two to three times those of a quiet one. They include the survey and the validation.

| Scenes | Method | Rounds | CPU s | Peak MB | Held-out accuracy | Mean IoU |
|---|---|---|---|---|---|---|
| Mosaic, 12 x 512² | All awake | 86 | 1,318 | 984 | 0.9862 | 0.866 |
| | Turns and palettes, 4 passes, 8 when closing | 64 | 21 | 167 | 0.9895 | 0.919 |
| | 2 passes, 4 when closing | 64 | 19 | 205 | 0.9894 | 0.919 |
| | The same at twice the rate | 129 | 36 | 199 | 0.9900 | 0.927 |
| | 4 passes and 4, at three times the rate | 64 | 23 | 203 | 0.9898 | 0.921 |
| Built-in, 12 x 384² | All awake | 19 | | | 0.9962 | 0.9924 |
| | Turns and palettes | 64 | 21 | 263 | 0.9962 | 0.9921 |
| Dubai, 5 classes, `--scores` | All awake, without the validation | 26 | 301 | 443 | 0.802 | 0.619 |
| | Turns, tiles of 64 | 64 | 89 | 313 | 0.803 | 0.620 |
| | Tiles of 128, twice the rate | | | | 0.800 | 0.617 |

Twelve built-in scenes of 5,000 x 5,000 with 180 classes converged in round 64, after 11.5 core-minutes, with 837 MiB for four threads together. `benches/learning_speedup.py` repeats that, and times a cluster.

I had expected to lose a little. On the mosaic the turns are five points of IoU *better*, at a higher objective (0.015 against 0.013). The likely reason is that the long run of L-BFGS gives up rare classes for common ones, but I did not check it.
Two passes leave a gradient of 0.068 in the closing round, against 0.044 with four, since that round's inference is then unlike the training's. So a turn has four.

At first every cycle had four passes, and the cavities five labels. A test on tiny tiles then never converged: its disagreement stayed at 0.0105 against a tolerance of 0.01, and the closing rounds, which doubled their passes, saw a gradient of 0.11 that the turns did not. So each cycle now doubles the passes of its turns too.

## What is weak
- The gradient of the last few turns reaches the weights only after the closing round, and late turns count less than early ones.
- A penalty table has no short list of a cavity, so `--learn-penalty` keeps all tiles awake.
- Turns are scattered, so a compressed raster's blocks are decoded several times. Squares of four tiles share a turn to lessen that.
