# A confidence that finds mistakes
<!-- Data in and out: Which number tells a reviewer where a map is wrong -->

The confidence was a label's probability given the pixel's scores and its four neighbours' labels. Its tests checked that formula, and nobody had asked whether it finds mistakes.
On Dubai its area under the ROC curve was 0.52 for a smoothed map and 0.58 for a learned one, where 0.5 is chance. A smoothed map is wrong in whole patches, and inside one all four neighbours agree.

## What was tried
`benches/confidence_measures.py`, on a U-Net's logits for the eight `learn` and the eight `test` scenes, with the solver and the learning of 0.3.0. Smoothed maps have a guide and the default smoothing.
The weights are from the whole `learn` scenes, or in the last column from 256 x 256 pixels of each.

| Area under the ROC curve | Smoothed, `learn` | Smoothed, `test` | Learned, `learn` | Learned, `test` | From crops, `test` |
|---|---|---|---|---|---|
| **The pixel's own probability of its label** | 0.806 | **0.793** | 0.810 | **0.816** | 0.726 |
| Its greatest probability | 0.805 | 0.792 | 0.809 | 0.813 | 0.726 |
| The margin to the best other class | 0.795 | 0.784 | 0.804 | 0.811 | 0.724 |
| Negative entropy | 0.815 | 0.796 | 0.815 | 0.814 | 0.714 |
| Given the neighbours, at 0.25 nats an edge | 0.806 | 0.793 | 0.814 | 0.818 | 0.729 |
| The same at 2 nats | 0.747 | 0.736 | 0.745 | 0.752 | 0.697 |
| The label's mean probability in 3 x 3 | 0.808 | 0.794 | 0.821 | 0.823 | 0.731 |
| In 9 x 9 | 0.811 | 0.789 | 0.838 | 0.830 | 0.743 |
| In 33 x 33 | 0.792 | 0.759 | 0.815 | 0.802 | 0.752 |
| Own probability times the label's share of 9 x 9 | 0.803 | 0.785 | 0.833 | 0.823 | 0.738 |
| Of 33 x 33 | 0.795 | 0.769 | 0.834 | 0.817 | 0.753 |

## The choice
The own probability. Nothing beats it on both kinds of map by more than 0.001 on `test`. The mean over 9 x 9 gains 0.014 on learned maps and loses 0.004 on smoothed ones, and needs a box filter for each class.
Entropy does not look at the label, so it calls a pixel sure that the smoothing has overruled. We expected nearness to a border to add much, and it does not: the network is unsure there already.

The painter no longer gathers a rim of labels, and the edges, the penalty tables and the shortcut for certain pixels are gone. The time was not measured again.

Weights from too few annotations give a worse confidence, as the last column shows. The first run had only those, and nearly talked us into a window of 33.
