# Learning from a sample
<!-- Marginals and learning on grids: How twelve scenes of 5,000 x 5,000 are learned in minutes, and when such a job has converged -->

**The problem.** Twelve scenes of 5,000 x 5,000 pixels with `--scores` took 192 s to reach round 1 with five classes, and had not reached it after 280 s with 180. The start hashed every pixel, and read every annotated one twice on one thread to decide on the filter. Each cycle of training then visited all 300 million pixels twice. A night came to about 60 and 240 core-minutes. With 180 classes even scenes of 512 x 512 converged only in round 324, beyond the default limit.

The scenes here hold the test data's U-Net on views of Dubai, as bytes in Zarr chunks of 512, with the data set's masks. The 180 classes are made-up subclasses. Large scenes repeat 18 sheets of 1,024 pixels, and two other sheets are held out, which overlap them. All times are single runs, in CPU seconds of a machine with two to three runnable threads for each core. A quiet one is faster, but I did not measure by how much.

## The sample
A *census* reads the annotations once and no features. Beyond 12.8 million annotated pixels, which is what 64 turns hold, squares of 128 pixels are drawn by a hash of their place. Each class's richest square is added. The start takes its windows from those squares, four in each, and reads them on threads.

| Question | Options | Choice |
|---|---|---|
| What is sampled? | More turns, so that each cycle sees new tiles; or one fixed set | A fixed set. The objective is then still a finite sum, whose closing round can find a small gradient. With new tiles, a neighbour would never have been awake either, so the seams gain nothing |
| Is a scene still one model? | | Yes, that of the drawn squares, as if nothing else were annotated. Seams join the tiles within a square and between squares that touch. At 4% few do touch, so most of a large scene is no part of training. `--turns 64` trains on all of it |
| Where do squares lie? | On the mesh of 128; or shifted by 64 | Shifted, and those in the middle of a block of 256 are drawn first. On the mesh every square touches a block's corner, so its features' margin needs four of the filter's blocks. That start had taken 111 s without reaching round 1, and the shifted one, with its windows together, took 84 |
| The other tiles | Asleep; or no part of the job | No part. Asleep, 75,000 tiles were each counted for an output of 224 kB, and the job was refused for lack of 87 GiB of disk |
| Make a tile's features once? | | No. The sample's features take 14 GB as floats with five classes, and each is used only two to four times |

## When 180 classes have converged
The job of 512 x 512 had these closing rounds. The tolerance is 0.01.

| Round | Objective | Gradient | A turn's gradient, about | Disagreement |
|---|---|---|---|---|
| 64 | 0.424 | 0.25 | 1.05 | 0.028 |
| 129 | 0.398 | 0.19 | 1.0 | 0.015 |
| 194 | 0.382 | 0.16 | 0.7 | 0.006 |
| 259 | 0.375 | 0.15 | 0.75 | 0.002 |
| 324 | 0.374 | 0.15 | 0.8 | 0.002 |

Two things held it up. The beliefs needed 16 passes, which only the third cycle had. Passes are cheap beside 311 features, so jobs with palettes now go from 4 to 16 and 32.

And the gradient never became small: the job ended only since its rate had been halved four times. With 15 turns, the closing gradient's standard error is a turn's over 3.9, so from round 64 on it was within that. Other annotations would pull as hard elsewhere. From the second cycle on, that now counts as settled.

I thought that would do, and it did not. With 64 turns the standard error is half as large, and the gradient at full size was 0.40, 0.43 and 0.25. But the gains halve with the rate, so what a cycle has gained is about all that is left. From the third cycle on, a gain within the tolerance therefore counts too.

| Twelve scenes of 180 classes | The objective less the disagreement in round 64 | 129 | 194 |
|---|---|---|---|
| 5,000 x 5,000, `--scores` | 0.4349 | 0.4170 | 0.4095 |
| 512 x 512, `--scores`, with the old passes | 0.3958 | 0.3826 | 0.3760 |
| 512 x 512, without `--scores` | 0.4359 | 0.4219 | 0.4165 |

All three meet that rule in round 194. **These runs were made before it, and ended at their limit or later; I have not repeated the first and the last with it.** The rule changes no step, only the round that ends a job. Both rules are weaker than the old ones, and no better optimiser. With the finished code, the job of 512 x 512 with `--scores` converged in round 129, after 363 s against 1,221. Its held-out mean IoU was 0.148 against 0.146, so stopping early cost nothing there. The margin at full size is a quarter of the tolerance, so `seamline nightly` also allows 600 rounds.

## Figures
| Twelve scenes of 5,000 x 5,000, four threads | 5 classes | 180 classes | Target |
|---|---|---|---|
| CPU seconds until round 1 | 84 | 100 | 80, which is 20 s on four cores |
| Core-minutes until the last closing round | 4.4, in round 64 | 23, in round 194 | 5 and 20 |
| Peak MiB | 2,763 | 3,344 | |
| Held-out mean IoU, and the network's | 0.684, 0.638 | 0.159, 0.132 | |

The run with five classes still had the sleeping tiles.

## Against training on every pixel
A sample was to come within 0.003 of the held-out mean IoU of `--turns 64`. These runs came later. They learn with `--scores` on 28 scenes of Dubai that do not repeat, with 18.1 million annotated pixels, and score parts 4 and 6.

| | The sample | Every pixel |
|---|---|---|
| Four windows in each of 256 squares | **0.623** | 0.643 |
| The same, each with the other's gate | 0.627 | 0.635 |
| One window in each square, and [the new correction](beating-boosted-trees.md) | 0.652 | 0.651 |

The sample lost 0.02, although it held 71% of the pixels. I had taken the place of the start's windows for a matter of speed alone. But with a quarter of the places, the gate knew less ground, and cross-validation chose the weakest perceptron. Now the squares take turns in giving a window. The last row has both changes, and I did not run them apart.

That is one run on a sample of 71%. On twelve made-up scenes of 2,304 x 2,304, the sample reached 0.909, but the run on every pixel did not finish in the time that I had.

## What is left
- The start still runs in the client. Half of it is the perceptron's nine trials and its final members, so 24 workers do not shorten a night sixteenfold. I did not time a cluster.
- Windows and squares of a large job are drawn by a hash, but the runs and batches within them by their count. So two fresh starts still differ after a change of one pixel. [A warm night](a-night-builds-on-the-last.md) does not.
- A cluster that cannot read the scenes is sent all of them, and not only the squares.
- The sample's accuracy is unchecked where it is a small share of the pixels. With more than 48 bands the windows still lie together, since blocks are dear to decode, and that may lose as much as it did here.
- The spread windows need up to four times as many of the filter's blocks. The start on twelve scenes of 5,000 x 5,000 has not been timed again.
- With 180 classes the start took 57 to 100 s at any size, and a visit 14 µs. Neither was tuned beyond the perceptron's exponentials.
