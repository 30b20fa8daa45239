# Beating boosted trees
<!-- Marginals and learning on grids: How `learn --scores` became more accurate than what a team could write itself -->

**The problem.** Fifteen lines of scikit-learn and OpenCV that saw the same annotations matched `learn --scores` on Dubai's test scenes. They are now `benches/boosted_trees.py`. One bias for roads, set by hand, gained 0.011 of mean IoU, so the learner left something unused.

**Method.** Every choice was made on parts 3, 4, 6 and 7 of the four places: learning on 3 and 7 and scoring 4 and 6, and the other way round. A cell gives the mean IoU of both, or their mean. The test scenes, parts 2 and 8, were scored once with the finished code, and nothing was changed after that. I did know that a road bias helps there, and that [offsets by rarity](a-gate-on-familiar-ground.md#rare-classes) had. All figures are single runs. Two fresh starts differ by about 0.005, so only the sum of the changes is beyond the noise.

## A prototype without edges or a gate
It has the engine's features and perceptron, in NumPy.

| Classifier | By itself | With a quarter of the network | And half of each class's rarity | Biases fitted freely on the training scenes |
|---|---|---|---|---|
| 64 units, decay 2e-4 | 0.631 | 0.644 | 0.653 | 0.629 |
| Decay 2e-3 | 0.641 | 0.650 | 0.657 | 0.643 |
| The same with 32 units | 0.642 | 0.651 | 0.657 | 0.644 |
| 32 units, decay 1e-2 | 0.632 | 0.632 | 0.642 | 0.636 |
| **Decay 2e-4, and noise of 0.3 in the features** | 0.649 | 0.653 | 0.661 | 0.649 |
| Noise of 0.6 | 0.648 | 0.649 | 0.655 | 0.647 |
| Noise of 0.3, and a fifth window, of 243 pixels | 0.647 | 0.656 | 0.660 | 0.641 |
| Decay 2e-3, without the window of 81 | 0.639 | 0.643 | 0.651 | 0.641 |
| Decay 2e-3, with classes weighted by the root of their rarity | 0.644 | 0.658 | 0.650 | 0.645 |
| Boosted trees | 0.632 | 0.641 | 0.650 | 0.632 |

**A free bias for each class, which was the plan, gains nothing.** It follows the few large areas that happen to be wrong: the best bias for vegetation was -1.0 on one pair of parts and +0.6 on the other. On the network's own scores, free biases gained 0.010, and half of the rarity 0.015. So only one number is fitted, the proportion to the rarity.

Noise on the wide windows alone did no better than noise on all features, and a mean of probabilities no better than one of logarithms. No other setting of the filter gained more than 0.001, and OpenCV's own 0.003.

## In the engine
Each row changes the one above, unless it says otherwise.

| | Mean IoU | Boundary F |
|---|---|---|
| The rival | 0.614, 0.677 | 0.439, 0.492 |
| Before, with 192 hidden units | 0.618, 0.676 | 0.473, 0.491 |
| Half of the rarity, only as far as the weights are trusted | 0.626, 0.679 | 0.474, 0.485 |
| The same everywhere | 0.632, 0.679 | 0.474, 0.480 |
| No biases, but noise of 0.25 and 128 units | 0.614, 0.678 | 0.481, 0.494 |
| With the fitted biases | 0.625, 0.685 | 0.488, 0.493 |
| With a proportion of 0.5, on which the next seven rows each build | 0.629, 0.685 | 0.483, 0.493 |
| The gate's reach times 1.4 | 0.615, 0.687 | 0.472, 0.480 |
| Edges halved | 0.628, 0.681 | 0.494, 0.495 |
| Edges doubled | 0.631, 0.687 | 0.462, 0.482 |
| A trust of at most 0.75, which ends at a novelty of 2 as before | 0.631, 0.685 | 0.488, 0.498 |
| **The same, ending at 2.2** | 0.630, 0.692 | 0.487, 0.501 |
| The same, ending at 3.5 | 0.621, 0.695 | 0.484, 0.503 |
| At most 0.6, ending at 2.4 | 0.630, 0.692 | 0.490, 0.504 |
| At most 0.75, ending at 2, with **96 units and noise of 0.2** | 0.631, 0.686 | 0.486, 0.504 |
| The same with 64 units and noise of 0.25 | 0.632, 0.679 | 0.481, 0.491 |
| The same with the old 192 units and no noise | 0.631, 0.683 | 0.480, 0.492 |

I had expected the noise to gain 0.018, as in the prototype. It gains next to nothing in mean IoU, since the gate already hides a correction where it has overfitted. It does gain 0.01 of boundary F, and with it half the hidden units are enough. A prior that was a hundred times stronger, to keep training from undoing the noise, lost 0.002.

**Why only half the biases count on unfamiliar ground.** Learned on one place and used on the others, a quarter of the rarity lost up to 0.017 against the network, and half of it 0.057: a class that is rare in the annotations can be common elsewhere. So rarity ends at 1.5, no class gets more than 0.375 nats there, and biases shrink with the annotations' coverage. There are none under `--class-weights`, the likelihood, or annotated groups.

**Warm nights** keep the gate, and so the biases. On Dubai's eight scenes, one more annotated pixel changed no label of eight others, and a square of 40 x 40 changed 0.002% and 0.005%.

**Stored jobs** hold the gate in a form without field names, where a new field would have made the old ones unreadable. So a fallback with biases is a third case of what was an `Option`.

## On the test scenes
| | Accuracy | Mean IoU | Boundary F | Road IoU | Patches a megapixel |
|---|---|---|---|---|---|
| The rival | 0.837 | 0.696 | 0.574 | 0.418 | 935 |
| Before, as the manual had it | 0.836 | 0.693 | 0.575 | 0.429 | 256 |
| Now | 0.840 | **0.705, a miss** | 0.598 | 0.461 | 284 |
| The target | | 0.71 | 0.588 | | |

No place without annotations was to lose more than 0.005 to the network. After whole scenes the four gained +0.015, -0.002, +0.027 and +0.022, and the worst darker one -0.004. [The guide](../docs/learning.md#measured) has the sparse annotations, which hardly changed. On parts 4 and 6 no place lost any mean IoU, but two that were 20% darker lost 1.6 and 1.4 points of accuracy: one seen, and one unseen. I did not measure the old weights on those.

## Speed
`benches/nightly_cost.py nightly whole --own-weights --side 3072 --seed 771` had each program label with its own weights, against 6020ab01. The machine was a Xeon with four runnable threads for each core, and ours was the build for quick tests.

| Job | CPU ns a pixel | 6020ab01 | Ratios | Target |
|---|---|---|---|---|
| Nightly labeling | 663 to 698 | 1,962 to 2,178 | 0.34, 0.31, 0.34 | 0.2, **missed** |
| With rules, `--min-area` and `--confidence` | 833 to 993 | 4,504 to 5,005 | 0.20, 0.20, 0.18 | 0.12, **missed** |

[That machine](learned-scores-made-once.md#figures) had given 0.34 to 0.37 with 192 units, so halving them shows little gain there. With the new weights the solver took three rounds, against one for the old program with its own. I did not profile that, nor time AVX2, where the units cost more than twice as much.

## What is left
- The proportion is fitted on the network's scores without edges. Edges wear rare classes away, so it comes out low: 0.3 on parts 3 and 7, where 0.5 gained another 0.004 on parts 4 and 6. Fitting it on solved maps would need a labeling inside `learn`. I did not raise it by hand, since I had seen the test scenes by then.
- Only Dubai has a real network. The biases are unmeasured with 180 classes, and the noise is not used with more than 32.
- A height or a second network can only be further bands of the guide. They then steer the filter and the gate too, and only the guide's leading components are features. There is no `--layer`.
