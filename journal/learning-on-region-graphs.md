# Learning on region graphs
<!-- Region graphs: What to learn when a factor is any table, and how much entropy it has -->

**The problem.** The judge that learns grids knows only a vector of weights, so it could be used as it is. What had to be decided is
what the weights mean when a factor is any table. All figures train on `regions:N,seed=1` and score `regions:20000,seed=2`; each is one run.

## The model
A label's score is linear in a variable's features. A region's table is the user's, multiplied by a learned strength. The Potts and
robust messages need that strength to be at least 0, and the optimiser knows only limits on single weights. A linear function that is
clipped at 0 would lose convexity. So each feature becomes two ramps over its range, one rising and one falling, each with a weight
of at least 0. Together they make every linear function that is not negative on that range. A test holds the gradient to finite differences
after two rounds, split and unsplit, and the loss to enumeration.

## How much entropy a region has
We began with the textbook's counting number of 1. It labeled well, so it was easy to miss that two of the seven weights of the regions sat at their limit of 10,
and that a hub's weak spokes were worth 13 nats. A parcel is in about six regions, so its entropy was counted seven times, and the strengths
were paying for that. With 5,000 parcels, 8 labels and `noise=200`:

| Count | Rounds | Objective | Strongest edge | Held-out accuracy | Its unaries alone |
|---|---|---|---|---|---|
| 1 (22fd2a0) | 102 | 3.08 | at the limit | 96.2% | 53.1% |
| 0.3 | 115 | 0.85 | at the limit | 97.1% | 53.5% |
| **0.1** | 135 | 0.45 | 7.3 | **97.3%** | 53.6% |
| 0.03 | 184 | 0.34 | 5.9 | 97.2% | 53.7% |

Less entropy is nearer to the labeling that the weights are for, and slower. Counting numbers that the user gives are kept.

## Runs
At 180 labels the first version's objective went from 3.7 to 32 in seven rounds. Our guess was the curvature: a field of 36 parcels
changes its label as one, and we had told the optimiser that each variable stands alone. So connected variables of one class are now
joined into runs of up to 16, as pixels in a row are. The guess was mostly wrong. What cured it was the work on the optimiser
that grids got in the same hour (a better start, and a cap on a step). With that:

| Labels, parcels | Single variables: rounds, accuracy | Runs |
|---|---|---|
| 8, 5,000 | 96, **97.0%** | 86, 96.1% |
| 40, 6,000 | 78, 90.4% | 84, **90.6%** |
| 180, 16,000 | 105, 81.6% | 110, **82.7%** |

The accuracies differ, we think, because the prior is centred on the start, which the runs decide. We kept runs, for the larger label counts, and
because the rest of the optimiser was tuned with them. At 180 labels the objective still jumps by up to 30% now and then before it settles.

## Not done
The entries of a dense table are not learned, only its strength. A shared table of many labels gets one strength for all its regions,
since a strength each would unshare it.

## The defaults
Potts, robust and dense tables each have their own weights, and features are scaled by their range in the training data. Regions without a counting number get 0.1.
The common label of a robust region that is too large to write out is latent. `--validate` labels for at most 20 rounds, and also reports `accuracy_without_regions`.
