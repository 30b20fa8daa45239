# A night builds on the last
<!-- Marginals and learning on grids: How the map holds still when a few annotations change -->

**The problem.** Taking away one of 499,472 annotated pixels changed 1.5% of a map's labels, and adding a square of 40 x 40 changed 2.8%, without any gain. Since [N30](bugs/N30-a-smaller-correction.md), any change set last night's weights aside, and a fresh start is chaotic: its perceptron draws other batches, and finds other hidden units. An unchanged night still cost nearly as much as a fresh one.

## Options
Only the last was built. The others fell to argument.

| Option | Why not |
|---|---|
| Make the fresh start smooth | Thousands of steps of Adam can magnify any change, and choices remain that must flip somewhere |
| Keep the features, and train on everything from last night's weights | Those stop short of their optimum, so they would move every night, whatever had changed |
| Refit in the client, with last night's own probabilities as targets wherever nothing has changed | It needs to know each changed pixel, and a weights file cannot hold the annotations |
| Let a cheap second classifier judge the changes | A discriminant does not learn a rare kind of ground, and a perceptron learns any new square by heart |
| **Train on the changed squares alone, under a prior around last night's weights** | |

**The ledger.** A weights file keeps a count, a digest and a count sketch of eight bytes for each annotated square. These give the exact number of pixels that were added or removed, and a rough number of those that were corrected. Features are known by their files' versions, or else by the digests of all squares that were trained on. At first 32 squares stood for those, which [gave wrong answers](bugs/T701-an-edit-between-the-probes.md). The times below are from before that fix.

**The prior** is round, with a ridge of `stiffness x trained pixels / share of the annotations that is new`. The true curvature would let rare kinds of ground move further, but it is not known. So whatever small steps cannot mend starts afresh: a correction or new annotations that the weights miss far more often than usual, unfamiliar ground, and an eighth of all annotations.

My first threshold for corrections was half their estimated number. The very first test failed: the sketch made 1,130 of 512 pixels, so the correction was not learned. It is now a quarter.

## Figures
Twelve of the [scenes](learning-from-a-sample.md) of 512 x 512 with five classes and `--scores`, annotated in squares of 40 x 40: 440,866 pixels. Labels and mean IoU are those of two held-out sheets. Times are CPU seconds of a busy machine. The stiffness is 0.1 unless one is named.

| Night | Seconds | Labels changed | Mean IoU |
|---|---|---|---|
| Fresh | 130 | | 0.6558 |
| Unchanged | 0.4 | 0 | 0.6558 |
| One pixel less, or one square less | 0.7 | 0 | 0.6558 |
| One square more, five times | 2.4 to 3.8 | 0.01% to 0.15% | 0.6555 to 0.6563 |
| 10% more, with a stiffness of 1 | 10 | 0.08% | 0.6556 |
| The same with 0.1 | 20 | 0.23% | 0.6556 |
| The same with 0.01 | 23 | 0.79% | 0.6544 |
| Seven nights of 1% more each | 3 to 5 each | 0.42% in all, and 0.69% on the way | 0.6550 |
| Fresh, on the seventh night's annotations | 133 | 0.92% | 0.6510 |

I had expected the small steps to gain a little. They gain nothing that these sheets can show, and nor does a fresh start. So I chose a stiffness of 0.3, which leaves more room under the 0.3% that one square may change, and did not repeat the table.

On the twelve scenes of 5,000 x 5,000 with five classes, and with that stiffness, a night with 1% new annotations took 34 s against a fresh one's 264. The held-out mean IoU stayed at 0.6837. I timed no such night with 180 classes.

An unchanged night took 2.5 s there while it trusted the versions of the annotations too. But an edit can keep a file's size and time, and a lost correction is worse than a few seconds. So the annotations are now always read. A night that did that, and also probed the features, took 9.9 s.

## The command
`seamline nightly` is the former script. It compares the new map with the last in squares of 256 pixels, and ranks those for review by their changed labels plus the sum of 1 less the confidence. I did not measure whether annotating them gains more than annotating others.

## What is left
- A removed annotation was not unlearned, and a correction could hide in the sketch. Since [NU1](bugs/NU1-a-correction-drawn-smaller.md), both start afresh, and the sketch is gone.
- On real ground the weights' misses vary so much between squares that a harmless correction may start afresh. I did not count how often. `--max-change` refuses such a night.
- A class that is annotated for the first time always starts afresh. With 180 classes that may be often.
- The gate learns no new ground between fresh starts.
- The comparison of the maps runs on one thread of the client.
