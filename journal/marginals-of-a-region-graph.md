# Marginals on a region graph: which entropy
<!-- Region graphs: Which entropy is accurate, and still a bound -->

**The problem.** The marginals should be as accurate as they can be while `log_z_bound` stays true in every round. Counting numbers of 1 give a
bound but are wrong even on a chain. Bethe's are exact on trees and bound nothing.

**The choice** is the entropy of an elimination order: each variable's entropy given the later ones, split among the clusters that eliminate it
(weighted mini-buckets). It is a bound for any order and any split, so each tile can cluster its own regions, and tiles need only tell each other
how many clusters a variable has. It runs on the same passes as annealing, with negative counting numbers. With no merging it is a tree-reweighted
bound; with enough it is the junction tree.

Bound less log Z, and the mean error against the competitions' marginals:

| Model | No merging, variables in their own order | Clusters of 131,072 entries in all | **524,288**, or 4 million if that is exact | The same in tiles of 32 |
|---|---|---|---|---|
| Segmentation_11 | 17.5, 0.182 | 2.42, 0.061 | 0.82, 0.048 | 2.84, 0.103 |
| Segmentation_12 | 1.10, 0.011 | exact | exact | 0.010, 0.0001 |
| Segmentation_13 | 16.9, 0.137 | 0.52, 0.015 | 0.32, 0.015 | 1.02, 0.035 |
| Grids_11 | 98.4, 0.405 | 21.0, 0.386 | 12.0, 0.347 | 35.0, 0.403 |
| Grids_15 | 129.8, 0.212 | 21.4, 0.106 | 14.5, 0.098 | 29.7, 0.126 |
| Pedigree_11 | 47.1, 0.054 | 7.9, 0.044 | 4.7, 0.044 | 22.8, 0.033 |

The second column's runs ended too early (see below), and it was allowed the exact budget too. The budget is for time: a sweep costs its entries, and the
slowest model takes about 10 s. A tighter bound is not always a better marginal, as the pedigree shows. On strongly frustrated grids ours
are of little use until they are exact.

## Across a seam
The averaging that labeling uses needs positive counting numbers. Here tiles exchange what belief propagation would, which is exact on a tree
after as many rounds as it has tiles across. That is no block-coordinate step, and bounds nothing by itself. So a copy also sends its residual, and the
home's tally makes the variable's term from whichever records meet. It doubles the border.

## What went wrong
- **Convergence in round 1, with a disagreement of 1e-10,** on models that were far from exact. We had compared beliefs at variables only, and a
  backward pass leaves those in agreement by construction. The disagreement sits at the clusters' heads. The same mistake, for copies and child
  regions, let a job with counting numbers end early; a property test that compares tilings found that one.
- **A tree that was not exact.** Two orders are tried and the one with fewer splits wins, but we counted splits within each tile. A property test found
  a tree whose only split was between two tiles.
- **Swinging.** With couplings of 10 nats and more, beliefs swing from round to round. Vectors on seams are damped by a half where a variable's weight is
  split, and from round 64 by three quarters, with the sweeps damped too. In tiles of 32, Grids_12 went from a disagreement of 0.87 to 0.0007 in 1,000
  rounds, still short of the tolerance; with no merging it still swings. Damping slows the jobs that did not need it: Segmentation_11 takes 319 rounds,
  and took 89 with none.
- **Beliefs that agree do not mean a bound at rest.** Labels that nobody believes in held Segmentation_12's bound at 0.079 over log Z instead of 0.010.
  The job now waits for both.

## A lone tile that swung for ever
The 15 models all converge in one tile, which is the default, so we believed that swinging was a matter of seams. Models of the competitions' other
families showed otherwise. Bound and disagreement, in one tile:

| | Two layers of 20 spins, all joined | 20 x 20 spins, couplings up to 10 | A pedigree of 725 variables |
|---|---|---|---|
| Half steps from round 64, as it was | 146.9, 0.70: stalled | 3163.3, 0.43: stalled | -80.598, 7e-4 in round 487 |
| Shorter or clipped steps only at the variables that are split | 148 to 202, 0.9 or more | 3144 to 3179, 0.7 or more | |
| Quarter steps from round 8, in round 130 | 138.05, 9e-4 | 3139.13, 1e-3 | -80.548, 5e-3 |
| **Quarter steps from round 16, and momentum up to 0.97** | 138.03, converged in 88 | 3139.04, converged in 150 | -80.604, converged in 217 |

Of 16 further models none swung. We had guessed that the trouble lay in matching the clusters of a split variable; the second row says that every
message must be slowed. Momentum on the vectors of seams (0.7 to 0.9) made all five tiled models diverge, and inside the tiles alone it bought
little, so tiled jobs are as they were, and strongly coupled ones still end at the round limit. Only a tree in tiles is no longer damped.

Those no longer swing; they crawl. In tiles of 32, the disagreement of Grids_11 is 0.0026, 0.0016, 0.0009 and 0.0004 in rounds 100, 200, 400 and 1,000, and
Grids_12 and Pedigree_11 are alike, so the tolerance is many thousands of rounds away while the error against the true marginals is 0.4. More rounds are not
what such a job needs, and its `hint` names a larger tile.

## The budgets
The entropy is bounded by weighted mini-bucket elimination. Its clusters may have 48 times the entries of the regions, up to 3 million for 8,192 variables, so a model's marginals are about as good within a large graph as alone.
In small tiles, strong couplings come to agree ever more slowly, and can end at the round limit. The bound is true all the same, and in our runs it hardly moved after round 100.

Exact messages of a large robust region with a high cap are #P-hard. Such a region sums over its common label instead of taking the best. The bound stays true, but every label then adds some weight, so the region counts for less.
