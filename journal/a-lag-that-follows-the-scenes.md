# A lag that follows the scenes
<!-- Marginals and learning on grids: How long a lag hides a freeze, and who can afford one -->

**The problem.** With each of 96 machines frozen for 2 s once in 200 rounds, training may take 1.25 times as long. With our lag of 4 it took 1.1 times at 0.9 s a round,
1.29 at 0.8 s and 1.87 at 0.4 s. We had twice refused a longer lag, because it costs rounds and blending beat nested training by only 3.1 times, against a bar of 3.

## What any design can do
A step needs every machine's gradient, and some machine is frozen more often than not. So if the bits may not depend on timing, a step takes at least the 2 s of a freeze.
Only the rounds in flight can fill that time.

We wrote the ideal runtime in forty lines of Python, not kept: equal machines, oldest round first, 50 ms for a verdict, and no other cost. Time with freezes against time
without, for 80 rounds and two seeds:

| A round | Lag 4 | 8 | 12 | 16 | 12, and borders may be 12 rounds old too |
|---|---|---|---|---|---|
| 0.4 s | 1.58, 1.52 | 1.20, 1.24 | 1.17, 1.16 | 1.17, 1.16 | 1.13, 1.13 |
| 0.8 s | 1.15, 1.18 | 1.10, 1.09 | 1.09, 1.09 | 1.09, 1.09 | 1.09, 1.09 |

We had suspected the wait for borders, and the leader's commit. This says that the lag is nearly everything, that 12 is enough, and that stale borders would buy 3% for
a new rule in the runtime. What is left is the unluckiest machine, which loses 4 to 6 s of 32 and has no time to spare. It could only shed shards, and replaying their
messages costs more than the freeze. The real protocol agrees (`seamline-sim time --nodes 96 --side 1152 --rounds 80 --tile-micros 12000 --learning LAG [--freezes]`, just before 557b538):
41.9 s calm, and with freezes 69.1, 51.1, 49.9 and 49.8 s for lags of 4, 8, 12 and 16.

## What failed: a step that does not mind the lag
Rounds to converge, with constants of the step changed (never committed):

| | Landsat, lag 8 | `noisy`, 180 classes, lag 10 | 40 classes, lag 10 |
|---|---|---|---|
| As it is | 93 | 46 | 61 |
| Moving 0.35 of the way to the target | 126 | 48 | 62 |
| Secants twice as dense, and twice as many | 101 | 43 | 62 |
| Never scaling the guess's step down | 109 | 40 | 60 |
| Dense secants, and scaling it up by half | 108 | 41 | 52 |
| A secant for every round, and no cut in trust | 115 | 42 | 60 |

The gradient moves in stairs, one for each lag, and hardly drifts between them. So the count is that of the quasi-Newton steps, and nothing here shortens it. A far better guess at the
Hessian would, or weights that probe other directions between two steps. Neither was built.

## What we had overlooked
Our refusal rested on Landsat, and the bar on freezes is about 180 classes. Seconds to come within 1% of the optimum (`benches/blending.py`, 7c095f5):

| | Lag 1 | 2 | 4 | 12 | Nested |
|---|---|---|---|---|---|
| Landsat, 7 classes | 1.3 | 2.4 | 4.4 | 12.6 | 13.7 |
| 180 classes | 13.0 | 12.0 | 13.3 | 12.2 | 92.5 |

With many classes the objective waits for the messages, and the lag is free. One default for both was the mistake. Now it follows from the annotated pixels and the classes,
as the tile size follows from the classes: 2 for small scenes, which no cluster needs; up to 12 for large ones of many classes, so as to span five seconds of a hundred cores; and else 4.
The first version (557b538) gave the long lag to few classes too, until Landsat's 12.6 s came in.

**It is not quite free.** The job ends on its gradient, and that does wait for the lag. `scenes:12x96x96,seed=5,noise=150` converged in 13 rounds with a lag of 4 and in 48 with 12, if at
a lower objective. We feared the same of large scenes, which would have bought the ratio by making everybody slower. On the 96 machines, 12 x 1152 x 1152 with the default tolerance took 49 rounds and
33.2 s with a lag of 4, and 60 rounds and 38.2 s with 12, ending at 0.1014 and 0.0990. So a calm cluster pays 15% there, and scenes just over the threshold probably pay more.

## On 96 machines
We fixed two sizes beforehand, and ran three pairs of each: **1.09, 1.14 and 1.16** at about 0.9 s a round, and **1.18, 1.19 and 1.18** at about 0.55 s. With time left over we ran one pair at
0.46 s, which gave **1.36, a miss**. [The table](learning-on-a-stack-of-bands.md#on-a-cluster) has them all. The freezer keeps time by the clock, so a slowed job is frozen more than once in 200 rounds: the miss had about 60 freezes where
its 80 rounds call for 38, and the others 44 to 65.

The same day 96 machines were only 4.4 times as fast as 12, where the day before they had been 5.3 times. The 12 were 8% faster and the 96 were 13% slower, and they were other machines. The lag is
unlikely to be the cause, since a round was 7% *longer* with a lag of 4. We had no time to run the old engine beside it, so we cannot rule out a loss of our own.

## What is still weak
- The default assumes about a hundred machines. On 400, rounds of under a second need `--lag`.
- The boundary at 32 classes is the tile size's. We measured the lag's cost at 7 and at 180.
- Even calm runs fall silent for 3 to 6 s at some point, and frozen ones for up to 10. No leader changed. We did not find out why.
