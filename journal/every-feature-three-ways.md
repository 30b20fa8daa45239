# Every feature, three ways
<!-- Checking and measuring: What each feature takes through the command, Python and a cluster, and which gap is the worst -->

**The problem.** Each feature of 0.6.0 had been timed by its author, on the input that it was built for, mostly on an overloaded machine and in one way only.

**Method.** `benches/every_feature.py` was written afterwards, and nothing was tuned to it. It mirrors the network's five classes on one scene of Dubai to 0.8 and to 80 megapixels, and scatters discs of 200 pixels over that as annotations. Every way has six threads, and the cluster is three local nodes that may read the input.
These are wall seconds of a release build of c230db6d, on a virtual EPYC of 32 cores with AVX2. The seeds 551901 to 551903 each draw a scene, and ran side by side with other measurements. A cell has the median, and the worst in brackets. The three ways wrote the same pixels for plain, updated, resampled and catalogued maps, and for series.

| | Small: command | Python | Cluster | Large: command | Python | Cluster |
|---|---|---|---|---|---|---|
| `label` | 0.4 (0.7) | 0.1 (0.2) | 0.7 (1.0) | 3.8 (5.2) | 3.5 (4.8) | 4.2 (5.1) |
| A dry run | 0.4 (0.8) | | 0.7 (1.2) | 1.6 (2.1) | | 2.3 (3.0) |
| `--update` with one pin | 1.2 (1.7) | 0.8 (0.8) | 1.0 (1.1) | 2.5 (3.4) | 1.9 (3.3) | 2.4 (3.0) |
| A series of three dates | 0.7 (0.9) | 0.4 (0.7) | 1.2 (1.3) | 23 (42) | 29 (37) | 25 (37) |
| `--crs` | 0.4 (0.5) | 0.2 (0.2) | 0.7 (0.8) | 5.8 (6.9) | 5.6 (5.6) | 6.7 (7.3) |
| STAC items with `--like` | 0.4 (0.7) | 0.2 (0.3) | 0.7 (1.0) | 5.0 (5.6) | 4.5 (5.2) | 5.8 (6.6) |
| `polygons` | 0.4 (0.6) | 0.1 (0.2) | 0.5 (0.8) | 0.6 (0.6) | 0.3 (0.3) | 1.1 (1.3) |
| `areas` | 0.4 (0.6) | 0.1 (0.2) | | 0.5 (0.6) | 0.1 (0.1) | |
| The same with 16 zones | 1.0 (1.2) | 0.5 (0.6) | | 1.1 (1.1) | 0.6 (0.7) | |
| `diff` with polygons | 0.5 (0.5) | 0.1 (0.1) | | 0.7 (0.7) | 0.4 (0.4) | |
| 16 `sheets` | 1.4 (1.6) | 1.2 (1.7) | | 2.1 (2.7) | 1.6 (1.6) | |
| `predict` | 1.2 (1.4) | 0.6 (1.0) | | 16 (19) | 16 (18) | |
| A first night | 9.3 (14) | | 11 (14) | **See below** | | |
| A second, with 1% more annotations | 12 (12) | | 12 (14) | Not reached | | |

Python's dry run, `Client.estimate`, was not timed. The other empty cells have no such way.

## The worst gap: learning from scattered polygons

An earlier pass, with 38aceb06 on such a machine, included the large nights. One seed's first night took 87 s, and 227 s on a cluster to which its input was uploaded. **The other two had not ended when the pass's 700 s were over,** after about five minutes each. That night has only about 1,100 discs to learn from. The three seeds ran at once, and that machine's disk was nearly full.

On another machine, the second seed's `learn` was still running after 376 CPU seconds. Tiles take [turns](tiles-that-take-turns.md) only from 1.6 million annotated pixels on (`LearnConfig::settled_for`), and these discs have about 220,000. But a visit costs what its tile's features cost, however few of its pixels are annotated. So every round makes the features of about a thousand tiles again.

With `--turns 16`, that `learn` converged in round 194, after 39 s and 184 CPU seconds on the quiet machine. That is one run, and we did not compare its accuracy. **We did not mend it.** To count turns by the annotated tiles would change the weights of every sparse job, and needs the accuracy of `benches/learning_places.py` measured again. Keeping the few annotated pixels' features would change no answer, and may gain more.

## The other gaps

- **Much of a small night is the starting of commands.** The second night runs eight, and most import pyogrio, which loads pandas and pyarrow if they are installed. That adds about half a second to any command with a vector file. So the second night is no faster than the first.
- **Nodes that may not read the input take up to six times as long.** In the earlier pass they had no `--allow-read`, and the large `label` took 11 to 14 s for 2 to 4 s in one process. The command says that it uploads, and names the flag.
- **A series takes 1.8 to 2.7 times as long as its dates by themselves.**
- **An update of the large map saves only a third.** It is one GeoTIFF from one GeoTIFF, which is the worst case for an update. We did not profile it.

**A wrong guess.** In the earlier pass every command with a vector file took 2 s more, and we took that for the worst gap of small jobs. We had installed the libraries without their bytecode, so Python compiled pandas for each command.

## Dry runs

[The factor of two](the-time-of-a-dry-run.md) had never been shown on a quiet machine. These are three runs each of 38aceb06 on four threads, from a disk, with the fresh seeds 488121 to 488123. The watersheds have 8192 x 8192 pixels.

| Job | It said, seconds | The job took | The dry run took |
|---|---|---|---|
| The watershed, 5 classes | 2.2 to 2.4 | 1.7 to 1.8 | 0.7 |
| With `--min-area 100` | 2.0 to 2.4 | 2.5 to 2.6 | 0.5 |
| The watershed, 180 classes | 5.9 to 7.0 | 4.4 to 4.6 | 3.0 |
| With `--tolerance 0.0005` | 6.2 to 6.5 | 5.1 to 5.3 | 2.8 |
| With `--filter` | 7.0 to 8.2 | 8.4 to 8.9 | 7.5 |
| The mosaic, 6000 x 6000 | 4.6 to 4.7 | 3.5 to 3.6 | 0.9 |

All eighteen said 0.8 to 1.6 times what their job took. Weights, series and clusters were not tried.
