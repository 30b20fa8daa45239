# The weights' step under a lag
<!-- Marginals and learning on grids: How to move the weights on a gradient that is four rounds old -->

**The problem.** A frozen machine must not stall a step, so weights take `lag` rounds to reach the tiles. The gradient is that old, its
messages have not converged, and nobody may be asked for a learning rate.

## The rule
A step is taken from where its gradient was measured, and the newest weights move 0.7 of the way to its end. The step is L-BFGS on top of a
guess at the Hessian for each class, which a survey makes before the job. The guess uses sums over *runs* of pixels, since neighbours change
their labels together. The judge's history is a window of memos, so a round stores only its own gradient and weights.

Landsat, objective after so many rounds (the variants of b62fc63 and just after; the optimum is 0.5603):

| | 10 | 20 | 40 | 100 |
|---|---|---|---|---|
| Lag 1 | 0.5632 | 0.5610 | 0.5603 | done in 46 |
| Lag 4 | 0.6239 | 0.5774 | 0.5639 | 0.5608 |
| Lag 4, the guess alone without secants | 0.6398 | 0.6082 | 0.5854 | 0.5691 |
| Lag 4, moving 0.3 or 0.8 of the way | 0.6302, 0.6194 | 0.5868, 0.5754 | 0.5664, 0.5640 | 0.5612, 0.5608 |
| Lag 8 | 0.6688 | 0.6204 | 0.5765 | 0.5627 |

**A lag is not free.** A new direction takes `lag` rounds to come back, so the rounds needed grow nearly in proportion. The default is 4, which
hides a freeze of about three rounds. On one machine `--lag 1` takes a third of the rounds, but the default cannot depend on where a job runs.

## What failed
- **No cap.** The first step on 180 classes took the objective from 0.39 to 26.9. The loss is exponential in a score, and a rare class has
  next to no curvature until it is wrong. No class's step may now change a run's score by more than 2 nats. Caps of 4 and 8 were no faster.
- **A guess that ignored the prior's coupling.** Measuring features from a class's mean separates its bias from its weights in the loss, but
  not in the ridge. With a strong ridge the gradient was still 0.3 after 30 rounds. One Sherman-Morrison term makes the inverse exact.
- **One pass a round.** The test that split and unsplit training agree failed: with tiles of 11 pixels and edges of 2 nats the objective *rose*
  from 0.153 to 0.26. It did so with the weights pinned too, so it was inference. All tiles balance at once against the same stale borders.
  Rounds to a tolerance of 0.001 on five such small, strongly tied problems (x: the job stalled):

  | Passes a round, and how far a border moves | | | | | |
  |---|---|---|---|---|---|
  | 1, 0.85 | x | x | x | x | x |
  | 1, 0.5 | 85 | x | 51 | 75 | x |
  | 2, 0.85 | 113 | 109 | 73 | 64 | x |
  | 2 on a chessboard of tiles, 0.85 | 78 | 90 | 93 | 77 | x |
  | **2, 0.5** | 77 | 189 | 70 | 61 | 95 |

  That is evidence and not a proof. If it does swing, the job stalls and writes the best weights that it had.
- **Trusting the vectoriser.** Plain loops for the matrix product were two thirds of a round. With explicit registers they are an eighth.

## On real machines
The simulator promised 1.03 times the calm time for rounds of 0.9 s and a lag of 4. Ninety-six machines took 1.29 at 0.8 s, and 1.07 with a lag of 8.
The default stays 4: 8 takes about 1.7 times the rounds for every user, which is more than the freezes cost.

We weighed a default of 8 once more, and kept 4: rounds grow with the lag, and blending beats nested training by only 3.1 times on Landsat as it is. On the final
engine a lag of 4 gave 1.13 and 1.10 with rounds of 0.9 s. We chose that size to lie just inside the bar's second; the miss with shorter rounds stands.

The default [no longer is 4 for everybody](a-lag-that-follows-the-scenes.md).
