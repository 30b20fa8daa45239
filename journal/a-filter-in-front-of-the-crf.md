# A filter in front of the CRF
<!-- Marginals and learning on grids: How to get a filter's accuracy without annotations, and without its risks -->

Without annotations, OpenCV's fast global smoother made more accurate maps of Dubai than `label --guide`, and no kind of edge caught up with it. So `--filter` puts it in front of the CRF, and `learn --scores` does too.
Its setting, a colour distance of 3, is in the units of one kind of image. Ours must work in any. The prototypes are `benches/gates` at 30e3c4d2.

## It is fragile
These are argmax maps of 16 development scenes. A tie between neighbours is exp(-k d - s p), where d is their distance in the guide over its median, and p that of their probabilities. The last two columns are points of accuracy / mean IoU against the unfiltered scores.

| | Accuracy | Mean IoU | Boundary F | Road IoU | Worst place | Landsat, a perceptron's scores |
|---|---|---|---|---|---|---|
| The network | 0.767 | 0.584 | 0.422 | 0.383 | | |
| OpenCV's, at 3 | 0.775 | 0.595 | 0.447 | 0.395 | +0.2 / -0.5 | |
| At an eighth of each scene's RMS contrast | 0.759 | 0.561 | 0.361 | 0.287 | -3.4 / -5.5 | |
| k = 5, s = 0 | 0.772 | 0.589 | 0.426 | 0.377 | +0.3 / +0.3 | +0.4 / -0.9 |
| k = 2.5, s = 0 | 0.750 | 0.540 | 0.307 | 0.212 | -5.3 / -9.4 | -5.6 / -16.6 |
| The same, mixed with a quarter of the raw probabilities | 0.768 | 0.574 | 0.386 | 0.315 | -0.9 / -1.9 | -2.1 / -10.3 |
| k = 2.5, s = 40 | 0.775 | 0.592 | 0.437 | 0.382 | +0.1 / -0.3 | +0.6 / 0.0 |
| k = 3.3, s = 40 | 0.775 | 0.594 | 0.443 | 0.394 | +0.2 / +0.2 | +0.4 / 0.0 |
| **k = 4, s = 40** | 0.774 | 0.594 | 0.443 | 0.397 | +0.3 / +0.3 | +0.3 / 0.0 |

My first guess, the RMS contrast that `--guide` already measures, was worse than no filter: a town's sharp edges raise it just where detail matters. With the median it works, but twice too much smoothing still loses 5 points.
Letting the probabilities' own contrast cut ties removes that cliff. The price is that noise in single pixels is left to the CRF, and that less is gained where the network is wrong over a wide area of one colour.

With k = 3.3 and fallback edges of 0.1 to 1 nat, the engine lost 1.2 points of mean IoU on two scenes of one place. I then took k = 4, and halved those edges. A flat guide switches the filter off, and `learn` drops it if the annotations score worse with it.

## Before or after the learned scores
| Learned on parts 3 and 7; on 4 and 6 | Mean IoU | Boundary F | Road IoU |
|---|---|---|---|
| Correct, then filter | 0.624; 0.666 | 0.454; 0.477 | 0.330; 0.501 |
| **Filter, then correct** | 0.624; 0.665 | 0.466; 0.483 | 0.338; 0.505 |

The second is also cheaper, since only the filter needs its margin of 64 around each block of 256, and not the classifier. That prototype saw both the raw and the filtered scores; the engine sees only the filtered ones.

On the test scenes `--filter` has an accuracy of 0.768 and a mean IoU of 0.604. That is above `--guide` alone, at 0.762 and 0.595, but **below OpenCV's setting**, at 0.775 and 0.614. The caution cost more there than on the development scenes.
