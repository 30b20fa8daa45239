# What learning learns: a prior, a limit and a screen around the likelihood
<!-- Marginals and learning on grids: Why the likelihood alone made the model worse -->

**The problem.** The first version minimised the tree-reweighted likelihood with a weak ridge, from a start made by linear discriminant
analysis (6dfd91a). On 180-class scenes with 5% wrong polygons the objective fell from 0.385 to 0.137 in 40 rounds, and held-out accuracy
fell with it, from 0.974 to 0.952. A logistic regression with tuned Potts smoothing gets 0.979 there. Training made the model worse.

Figures are held-out accuracies of `label` on the sets of `tools/annotated.py`, one seed, after 30 to 60 rounds. *Crops* are 384-pixel parts
of the Dubai scenes. The defaults were chosen on these; [docs/learning.md](../docs/learning.md) has a fresh seed.

## Why
Without wrong polygons the loss was small (0.985 to 0.980), so they were most of it. Strong edges make the loss of a wrong polygon grow
with its area, while the right ones resist only along their rims. The cheapest way down is to shrink all scores, and the labeling is then far too smooth.

## What was tried (b62fc63)
| | parcels | few-parcels | Landsat | Dubai crops |
|---|---|---|---|---|
| Likelihood, weak ridge towards 0 | 0.952 | 0.843 | 0.708 | |
| A stronger ridge towards 0 | 0.919 | | 0.729 | |
| Plus the likelihood of each pixel alone | 0.976 | 0.865 | 0.731 | 0.743* |
| A margin of 1 nat (0.5 on the crops) | 0.978 | | 0.746 | 0.749* |
| Every edge counts as differing by a further 10% | 0.971 | | 0.733 | 0.734* |
| No training; discriminants refitted without contradicted runs | 0.981 | 0.872 | | |
| A strong ridge towards those | 0.984 | 0.879 | 0.727 | 0.728 |

\* with the last row's prior too.

The prior towards the discriminants won. A class with three polygons keeps its discriminant, and one with a million pixels leaves it.
The term for single pixels costs an exponential for every label and did no better, so it went. A margin is the best on real data, but the
default has to be the likelihood; it is an option.

**A wrong guess.** The 10% of doubt looked like a free way to keep edges from drowning the scores, and was the default for ten minutes.
Trained to the end on clean data it did harm (0.977 on parcels, 0.868 on logits against 0.932): it *demands* that a tenth of the edges differ,
so it weakens them until the noise shows. What was wanted is a **limit**, 0.75 ln L nats, which does nothing unless it is reached. It
also helps inference: the crops' beliefs disagreed by 0.024 after 40 rounds with free strengths, and by 0.001 after 50 with the limit.

## The screen (2864bc8)
The prior is worth a fixed number of nats, so large wrong polygons still outweigh it. Pixels of one class in a 16 x 16 cell are now set
aside if another class's discriminant leads by 8 nats. It is decided once, so the loss stays convex.

| | screened | `--trust-annotations` |
|---|---|---|
| parcels (14 pixels across, 5% wrong) | 0.985 in 28 rounds | 0.985 in 47 |
| 12 classes, parcels 60 across, 15% wrong | **0.991** in 27 | **0.859** after 50 |
| Landsat | 0.731 | 0.730 |
| Dubai crops | 0.741 | 0.745 |

After the first row it was about to be deleted as useless. The second kept it. Its risk is a class with two quite different looks, of which
it may drop the rarer. A latent true label would be the principled way, and would serve for unlabeled pixels too. It was not built: it needs a second
inference, and is neither convex nor bounded by an unfinished one.

## Features
Logistic regression on single pixels, to choose quickly:

| | Dubai | Landsat |
|---|---|---|
| Means and spreads over 3, 9 and 27 pixels | 0.641 | 0.729 |
| And over 81 | 0.647 | 0.734 |
| Three windows and 12 (30) products of means | 0.713 | 0.736 |
| Three windows and the absolute value of each feature | 0.721 | 0.730 |
| Three windows and 48 or 128 random rectified units | 0.710, 0.737 | 0.732, 0.736 |

Absolute values cost almost nothing and can be read in the weights file. With 180 classes even one window lost (0.981 against 0.988 where
only the interiors of parcels are drawn): it is learned by heart. So the number of windows follows from the bands, the classes and the annotated pixels.

## Units and size
Each edge's strength is a function of the contrast in the guide image. It is a sum of fixed curves that fall as the contrast grows, and their weights cannot be negative. Contrast is measured by its rank among the
training scenes' edges, so the guide's units do not matter either.

Multiplying all weights by one number changes no map, so training fixes their size: no edge costs more than 10 nats. That limits only the likelihood, whose last report then counts `weights_at_limit`.
