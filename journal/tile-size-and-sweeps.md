# Tile size, sweeps a round, sleeping blocks and strips
<!-- Labeling a grid: How to end in round 1 -->

**The problem.** An ordinary job should end in its first round: a second one reads the model again and starts from empty
messages. So the question behind every choice here is how cheaply round 1 gets safely under 0.1%.

Two windows of `mosaic:1536x1024` (seeds 2 and 7) at 32ed668, one change at a time. *Sweeps* are those of the tiles, as
multiples of the whole model; the strips' are not counted. Times are ns a pixel on a busy host, the least of two runs,
and good to about 30%. Rounds, gaps and sweeps are exact. Jobs were cut off after 8 rounds.

| | Rounds | Gap, % | Sweeps | ns a pixel |
|---|---|---|---|---|
| **As shipped: tile 256** | 1, 1 | 0.059, 0.064 | 6.5, 7.4 | 436, 511 |
| Tile 64 | 1, 2 | 0.087, 0.099 | 9.7, 13.1 | 804, 915 |
| Tile 128 | 1, 1 | 0.065, 0.070 | 7.4, 8.8 | 738, 496 |
| Tile 512 | 1, 1 | 0.064, 0.060 | 6.2, 7.0 | 452, 586 |
| At most about 3 sweeps in round 1 | 8, 7 | 0.015, 0.018 | 15.7, 13.6 | 2,177, 1,632 |
| At most about 8 | 1, 1 | 0.077, 0.076 | 5.9, 6.3 | 540, 430 |
| No block sleeps | 1, 1 | 0.054, 0.054 | 12.0, 12.5 | 559, 658 |
| Strips give multipliers, but no labels | 1, 1 | 0.079, 0.091 | 6.1, 7.0 | 412, 420 |
| Strips give nothing | 8, 8 | 0.018, 0.015 | 23.4, 25.1 | 2,219, 2,302 |
| Tiles aim at 0.8 of the tolerance, not 0.7 | 1, 1 | 0.069, 0.072 | 6.2, 7.1 | 441, 449 |

**Tile 256.** Strips cover an eighth of the model at 256, a quarter at 128 and a half at 64. Tile 512 saves 5% of the
sweeps and no time that we could see, needs four times the workspace, and makes each piece of work four times as coarse.

**Sweeps a round.** A tile sweeps until its own slack is small, within a budget of 24. A budget of 8 would do for these
two, but with little to spare, and a first round that misses costs four or five times the whole job. For the same reason
tiles aim at 0.7 of the tolerance, although 0.8 saves 4% of the sweeps.

**Looks.** Labeling and measuring cost about two sweeps, and noise loses half its slack in about two. Taking the number
of sweeps before the next look from the slack, up to 6, saved 5 to 12% of the work on all but the quietest data. Two or
five sweeps before the first look, in place of three, made no clear difference.

**Sleeping blocks** nearly halve the sweeps. A block with slack wakes its four neighbours. Waking all eight cost 7 to
13% more work for the same gap. Waking none let jobs at noise 14 and 17 slip into a second round.

**Strips** reach 8 pixels to each side of a seam and are swept 6 times. At noise 17 the first round's gap was 0.103% with
a reach of 4, 0.084% with 6 and 0.075% with 8; and 0.094% with 3 sweeps, 0.088% with 4, 0.075% with 6 and 0.076% with 12.

**Hints.** At noise 14 on 2048 x 2048, tiles ended round 1 at 0.088% and the unsplit solver at 0.050%. We had put that down
to the multipliers. But only a fifth of the difference was in the bound, and the rest in the *labeling*: good multipliers
leave ties, and the two sides broke them differently. So a strip also sends its labels, and both sides label as if the
other had kept to them (2e1fa0a). On 1536 x 1536:

| Steering by the hints | none | 1/8 | 1/4 | 1/2 | **all** |
|---|---|---|---|---|---|
| Gap after round 1, % | 0.087 | 0.081 | 0.075 | 0.063 | 0.062 |
| Sweeps | 6.6 | 6.8 | 7.1 | 7.5 | 7.7 |

The seams' error is now part of what a tile measures and works off, so the job's gap follows the tiles' aim. That let us raise
the aim from 0.6 to 0.7.
