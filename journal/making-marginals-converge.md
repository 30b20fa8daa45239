# Making marginals converge
<!-- Marginals and learning on grids: What goes wrong when all tiles step at once -->

**The problem.** Inside a tile, each step minimises the dual over one pixel's multiplier, so it cannot go wrong. But all tiles step at
once against stale borders, which can; and at the default T = 1 an int16 model is nearly a linear program, where such steps crawl.

The small models below are 64 x 64 with 4 labels (*weak*: scores of 10 units' noise under edges of 100; *blank*: evidence only on two
sides) and 48 x 48 (*random*: Potts; *frustrated*: a random table). Entries are rounds to a disagreement of 0.001, or the disagreement after 400.

## Seams must be damped
Linearised, a pixel with strong edges reflects messages without loss, so we expected undamped seams to be on the edge of stability.
They are. A border goes a *stride* of the way to its new value (cda2dfa has it as a knob):

| Model, T, tile | Stride 1 | **0.85** | 0.6 |
|---|---|---|---|
| weak, 50, 16 | 27 | 30 | 38 |
| weak, 10, 16 | 0.06 | 266 | 283 |
| frustrated, 1, 12 | 0.07 | 0.003 | 0.003 |
| random, 1, 12 | 0.02 | 0.002 | 0.002 |

A stride of 1.3 did not converge on any of three warm mosaics. Undamped seams had passed every test that we had until then; `weak` is a test now.

## Over-relaxation loses
It is the textbook cure for slow sweeps (1d1add8). On a 96 x 96 mosaic at T = 50, a factor of 1 took 31 rounds, 1.5 took 47, and 1.8
stalled. With 6 labels: 54, 51, stalled.

## Momentum wins, but only inside tiles
When cold, the disagreement falls as 1 / rounds: multipliers have many nats to go, at a speed that is the disagreement itself. So a round
now starts further along the way that the last one went. 5823001 has all of these.

| Model, T, tile | None | Multipliers, 0.7 | 0.9 | 0.7, and seams 0.5 |
|---|---|---|---|---|
| random, 1, unsplit | 284 | 88 | 63 | 73 |
| frustrated, 1, unsplit | 0.003 | 170 | 60 | 179 |
| frustrated, 1, 12 | 0.003 | 0.001 | 0.001 | 269 |
| weak, 10, 16 | 266 | 64 | 226 | diverges |
| blank, 20, 16 | 42 | 32 | 41 | 177 |

Momentum on the seams helps the frustrated models and wrecks the attractive ones, even when it is applied only where two steps agree in
sign. Without it, small tiles gain little, and we nearly dropped the idea. The case that matters decided: a hot spot of the mosaic in default tiles
(`mosaic:128x128,seed=3,noise=24`, T = 1) was at 0.003 after 400 rounds without momentum, and converges in 189 with 0.85. Restarting
a multiplier that overshoots made no clear difference, and is not in.

It costs two bytes a score of state, and that hot spot at T = 50 took 28 rounds with or without it, so at first only the wide kernel had
it. That was wrong: we had tried no warm model with strong edges in large tiles. Since 1d8bc02 both have it.

| Model, T, tile | Without | With |
|---|---|---|
| weak, 20, unsplit | 0.002 after 1,000 | 149 |
| weak, 20, 32 | 954 | 99 |
| weak, 30, 32 | 884 | 95 |
| mosaic of 256 x 256, 20, 64 | 335 | 123 |
| mosaic of 256 x 256, 50, 64 | 64 | 61 |

Learning does without: its model moves, and it makes one balancing pass a round. We did not try it there.

## Passes in a round
Six that balance, between one that rebuilds the messages and one that reads. With one, the 96 x 96 mosaic took 79 rounds and 238 passes in all; with six,
31 and 256. Fourteen halve the rounds where a tile's inside is the slow part, and double the work where its seams are.

**Not solved:** a hard spot keeps its whole tile at work, and a cold hard spot on a seam still converges as 1 / rounds.
