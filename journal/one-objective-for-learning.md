# One objective for learning
<!-- Marginals and learning on grids: Why two inferences replaced the likelihood and its cap, how the scale is fixed, and what each setting was chosen on -->

**The problem.** On a U-Net's logits over Dubai, the likelihood drove all 36 edge strengths to their cap. The maps were boxes, and their borders were worse than with no edges
(a boundary F of 0.39 against 0.51). On Indian Pines the learner knew its annotations by heart. A prototype had shown that the difference of two inferences, with soft evidence,
does better. It used Adam on minibatches in double precision, and let the scale drift. This entry is about making that a tiled job. [docs/learning.md](learning-on-a-stack-of-bands.md#measured) has the final figures.

## What each setting was chosen on
| Settings | Chosen on |
|---|---|
| Epsilon, the curves of contrast, the folds, the perceptron's decays, the costs in its loss | Trained on `dubai-network/learn`, and scored on parts 004 and 006, whose logits we made with the network. This is *validation* below |
| The costs near borders | Taken from the prototype, which was scored on `dubai-network/test`. Two other choices did no better on validation |
| The perceptron's size | Single pixels of parts 004 and 006, with logits and from plain RGB. **Those 8 scenes are among the 24 that the RGB figure is scored on** |
| The prior's pull, the sharpness, the first strengths, when to stop | Six draws of blocks on Indian Pines (seeds 100 to 105), the synthetic sets with seed 7, and Landsat's usual split. The reported draws have other seeds, but Pines is one scene, and Landsat's test blocks are the same |
| The weight of groups | Scribbles on Dubai reduced 3 times, scored on parts 004 and 006, and on Landsat |

A learned model was scored on `dubai-network/test` four times. The first was halfway, and gave an accuracy of 0.817, a mean IoU of 0.672, a boundary F of 0.573 and a road IoU of 0.434.
After that the folds, epsilon, the prior and the perceptron's costs changed, each by the scenes above. The other three were the benchmark, as the scores' units and then the solver changed, and agree within 0.001.

## The step: a wrong guess
The objective is not convex, and is a small difference of two unfinished duals. So we expected the quasi-Newton step to fail, and built Adam in a whitened basis (5206ad7).

| Objective after | Quasi-Newton (5b4c73f) | Adam, at the best of three rates |
|---|---|---|
| Dubai, 40 rounds | **0.1757** | 0.1786 (two rates) |
| Landsat, 60 rounds | **0.569** | 0.574 |
| 180 classes, 24 rounds | **0.100** | 0.284 |

Adam moves every weight about equally far, and at 180 classes most should hardly move. The two inferences err alike, so their difference is smoother than either. The old step stayed.

It is not smooth enough to be trusted while beliefs disagree. On 180 classes the estimate dipped to 0.112 in round 11, and then settled at 0.132. A job that ends at its round limit
returns the weights of its least objective, so reports now add the disagreement to it. That makes the dip shallower, 0.124, but does not remove it.

## The scale
The expected errors fall as all weights grow, and the fast kernel has a range of 10 nats. Fixing the strongest edge would have been the cap again. Fixing the scores would have let the edges run into the range.
So both share one budget, which leaves their ratio free (`training/scale.rs`). On Dubai the strongest edge ends near 7 nats, which is about ten times a calibrated score. Those edges are wanted: multiplying them by 0.6 and 0.35
afterwards lost 0.7 and 1.6 points of mean IoU on validation.

The size of the budget acts as a regulariser. On Indian Pines a cold model expects no errors on its own annotations, and so learns nothing. A warmer one with a weaker prior went from 0.64 to 0.72.
So a classifier whose training error is far below its held-out error gets the warmer scale.

## The first classifier
Single pixels of validation, as mean IoU:

| | With logits | Plain RGB |
|---|---|---|
| Linear in the window features | 0.588 | 0.389 |
| And in their absolute values, as before | 0.585 | 0.485 |
| A perceptron, at its best decay | **0.620** | **0.572** |

So hidden units replaced the absolute values. They are trained on the sample while the job is planned, and then frozen. Cross-validation picks between them and a discriminant.

**The folds mattered most.** With twelve stretches dealt to three folds, held-out pixels lay in the same mosaics as the others, and the choice for Dubai's logits was a decay of 0.002. Three whole stretches choose 0.01,
which is a point of mean IoU better on validation, and still choose little decay for plain RGB. On Indian Pines even they preferred a perceptron that then did worse, so it needs four examples for each weight.

## What did not help, on validation
| | Mean IoU | Boundary F | Boxiness |
|---|---|---|---|
| The settings of that hour, with epsilon 0.1 | 0.608 | 0.469 | 0.224 |
| Epsilon 0.3 | 0.611 | 0.427 | 0.289 |
| Curves with no constant term | 0.604 | 0.460 | 0.217 |
| Higher costs for rare classes, at a warmer scale | 0.611 | 0.449 | 0.253 |

An epsilon of 0.03 did as well as 0.1, and we took 0.05 between them.

## Region graphs keep the likelihood
Their relaxation counts entropy several times, so its beliefs expect 87% errors where the labeling makes 22%. With 40 labels and 6,000 parcels the expected errors gave a held-out accuracy of 0.65, and the likelihood 0.85.
With 8 labels it was 0.973 against the old learner's 0.964. Both use the same two inferences, and a colder relaxation was not tried.

## Groups
At first, scribbles filled half of each of the perceptron's batches, cross-validation scored only them, and groups added 5 points on Dubai. An eighth of each batch, and scoring both kinds, gave 9. A thirty-second was worse, and so were
group costs of 0.03 and 0.5. With fresh scribbles the gain is 9 to 10 points, just short of the bar of 10. On Landsat it is between -2 and +2, and depends on whether a class that the test blocks lack is predicted anywhere.

## What went
The cap, the share of doubt on every edge, the margin and the screen of wrong polygons. A pixel can no longer cost more than one mistake, which is what the screen was for: with a fifth of the polygons wrong,
the accuracy is 0.994 against the old 0.991 on one seed, and 0.895 for both on another. The discriminants are still refitted without the runs that they contradict.

## A guide without learning
On crops of the 16 scenes of `learn` and validation, boundary F was 0.392 with the old defaults, 0.403 with a contrast term 4 times as sharp and 3 nats, and 0.410 with one 16 times as sharp and 8 nats.
Measuring contrast against the median did as well, but a mosaic that is mostly sea would then get no smoothing on land. We took 8 times and 5 nats, which keeps the cost of an ordinary pair, and only when no `--smoothing` is given.
On `test` that gained only 0.2 points of boundary F, though boxiness fell from 0.16 to 0.07.

## Labeling with weights
Scores are made right into the solver's patch when there are no windows, twelve pixels at a time, and their unit follows the strongest edge, so that the solver stays in 16-bit words.
The first "vectorised" rounding was scalar twice over: once in a closure that was not inlined, and once because the compiler could not rule out that two slices overlap. What is left is mostly the solver,
which needs three to six rounds under the learned edges where the mosaic's own model needs one. With the earlier solver the job took 5.4 and 6.6 times the mosaic's CPU on two seeds, and with the new one 3.7 and 4.1.
