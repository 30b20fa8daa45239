# Learning on a stack of bands
<!-- Marginals and learning on grids: What 0.3.0 measured, with a network's logits and the image as plain features -->

These were the figures of the guide to learning before there was [a gate](a-gate-on-familiar-ground.md). They still hold for weights that are learned without `--scores`.
The benchmark that they name has since moved to `--scores`; its form at 38deda38 repeats them.

## Measured
`benches/learning_maps.py network` measures the first table below, with default settings. Any time for labeling on this page is from before the [finer rounding](../docs/rasters.md#rounding) of 0.3.0, which takes longer. [The journal](one-objective-for-learning.md) says which scenes each default was chosen on.
The method was [chosen among three on the test scenes](a-second-pass-at-learning.md), where the other two had a mean IoU that was 1.0 and 1.6 points lower than its own was then. [The present prior](bugs/N4-N19-training-keeps-its-regularisation.md) is the second of two that were scored there. They were scored twice more for this table, with the same result, and nothing was tuned on that.
The README's rows for the sieve and the dense CRF were measured once, by a script that is not in this repository. The row for `label --guide`, and the table of places without annotations, were not measured again.

### Against filters, on a real network's output
A small U-Net's logits over Dubai, with the image as further features and as the guide. The weights were learned on 8 scenes, in 25 rounds and about five minutes of one core, and scored on 8 others.

| | Accuracy | Mean IoU | Boundary F | Patches | Boxiness | Road IoU |
|---|---|---|---|---|---|---|
| The network's argmax | 0.759 | 0.591 | 0.513 | 1,246 | 0.04 | 0.415 |
| The network, then the fast global smoother | 0.775 | 0.614 | 0.545 | 876 | 0.07 | 0.417 |
| The network, then `label --guide` with no learning | 0.762 | 0.595 | 0.522 | 313 | 0.07 | 0.411 |
| Our classifier of single pixels, then GDAL's sieve | 0.830 | 0.690 | 0.552 | 210 | 0.04 | 0.443 |
| Our classifier, then the smoother | 0.832 | 0.693 | 0.574 | 1,173 | 0.07 | 0.443 |
| Our classifier, then the smoother and the sieve | 0.832 | 0.694 | 0.547 | 194 | 0.08 | 0.443 |
| **`learn` and `label`** | 0.831 | 0.689 | 0.564 | 216 | 0.19 | 0.425 |

**Where a filter is as good.** Without annotations, the smoother is more accurate than `label --guide`, though it leaves more speckle. With annotations, the gain in accuracy and IoU comes from
the classifier of single pixels, and a filter after that does as well, or half a point better. What the edges add is 1 to 2 points of boundary F at the same number of patches.
They also make borders boxier than any filter does, they cost 2 points of IoU on roads, and they do not bring back a road that the network has missed.

### In a place without annotations
The scenes above come from four mosaics, and each of those had annotations. Here the weights were learned on the learning scenes of three, and scored on the two learning scenes of the fourth:

| Mosaic left out | The network's accuracy | After learning | The network's mean IoU | After learning |
|---|---|---|---|---|
| Tile 1 | 0.826 | 0.814 | 0.495 | 0.450 |
| Tile 3 | 0.841 | 0.872 | 0.490 | 0.547 |
| Tile 4 | 0.717 | 0.514 | 0.554 | 0.356 |
| Tile 6 | 0.705 | 0.409 | 0.348 | 0.164 |

**Learning made the map worse in three cases of four, twice by far.** The weights learn how the annotated places look, and how common each class is there. So annotate some of every kind of place that you map,
and compare the learned map with the network's own on held-out scenes from each.

### Other scenes
These figures, and the comparison of the logits with and without the bands, are from version 0.2.0, whose prior was weaker. They have not been measured again.

From plain RGB, without a network, the same scenes of Dubai get a mean IoU of 0.61. On Indian Pines, with 200 bands and a fifth of its blocks annotated, the accuracy is 0.72 to 0.74.
Adding a coarse map of groups to a few scribbles gained 7 points of mean IoU on Dubai. On Landsat it gained a point in one run, and lost one in another. [The journal](a-second-pass-at-learning.md) has these runs.

Labeling with learned weights takes about four times the CPU time of labeling the synthetic mosaic, whose scores are given. [The journal](the-figures-behind-the-guides.md#learning) has these runs, with the targets that they missed.

### On a cluster
Training does not speed up in proportion to the machines: 96 of them were 3 to 7 times as fast as 12, depending on the size of the scenes. When each machine froze now and then for 2 seconds, a job whose rounds took at least
half a second was slowed by less than a fifth. [Those runs](the-figures-behind-the-guides.md#on-a-cluster) were made with an earlier learner, whose rounds took about half the time and memory.
