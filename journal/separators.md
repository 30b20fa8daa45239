# Separators: marginals that are as good in a large graph as alone
<!-- Region graphs: How marginals stay as good in a graph of 200,000 variables as in one of 200 -->

**The problem.** [Districts](districts.md) missed one bar. Each district had 524,288 entries for its clusters, so a model of 230 variables had them all, and 28 joined
copies shared them. Their bound on log Z was up to seven times as loose, and three of seven cases did not finish in ten minutes. We had concluded that matching a lone
model would take a billion entries a sweep. That was wrong: the entries were being used badly.

## Attempts
One model with the 80 entries a variable that a joined copy had stands in for the joined graph, and runs in a second. The figures are the bound less log Z, after at most 60 rounds.
All are in e1502b7.

| | Grids_11 | Grids_12 | Grids_15 | Segmentation_11 | Segmentation_13 | Pedigree_11 |
|---|---|---|---|---|---|---|
| Alone, as it was | 12.0 | 0 | 14.5 | 0.82 | 0.32 | 4.7 |
| 80 entries a variable | 43.7 | 20.7 | 37.8 | 3.6 | 2.5 | 18.5 |
| 320 entries | 23.2 | 14.5 | 19.8 | 1.06 | 0.44 | 7.2 |
| 80, the weakest tenth of the edges left out of the clusters | 38.4 | 9.6 | 19.9 | 2.9 | 5.3 | 16.7 |
| 80, the weakest fifth | 13.9 | 28.2 | 18.6 | 4.2 | 7.6 | 25.5 |
| 80, with fitted weights (Liu and Ihler) | 43.1 | 20.2 | 33.7 | 1.9 | 1.1 | 11.2 |
| 80, with separators | 7.4 | 0.25 | 11.1 | 2.7 | 2.1 | 17.8 |
| **320, with separators** | 5.2 | | 4.7 | 0.76 | 0.31 | 5.3 |
| 320, with separators and fitted weights | 5.3 | | 56.6, swinging | 0.63 | 0.07 | 2.8 |

- **Separators won.** The clusters of a split bucket agreed only on the variable that they eliminate, although they often share eight. A node over all that they share has no
  entropy, so the bound and its proof stay as they were. Three separators for each cluster gained next to nothing over one.
- **Leaving weak edges out** is erratic: the best share differs for every model, and a wrong one does harm.
- **Fitted weights** halve the error where couplings are mild. But small weights made the messages swing, once to a bound 18,000 nats too high, and jobs converged only after
  the weights were frozen. They are the thing to try next, with a safeguarded step.

**The budget is now a share:** 48 times the entries of the district's own regions, up to 3 million. A lone model therefore gets what it would get in a large graph, and usually fewer entries than before.
The UAI models are no worse all the same, but for the pedigree (4.89 against 4.72, while the error of its marginals fell from 0.044 to 0.038).

## What it gives
`benches/graph_sizes.py FOLDER --goals marginals`, at 200,000 variables, on five threads of a busy machine.

| goal | model | case | error | by itself | bar | met | ending |
| --- | --- | --- | --- | --- | --- | --- | --- |
| marginals | Grids_11 | padded | 5.186 | 5.186 | 10.371 | yes | converged, with a warning, round 60, 7.6 s |
| marginals | Grids_11 | joined | 5.616 | 5.186 | 10.371 | yes | converged, with a warning, round 23, 174.7 s |
| marginals | Grids_12 | padded | 0.000 | 0.000 | 6.979 | yes | converged, round 1, 4.7 s |
| marginals | Grids_12 | joined | 0.020 | 0.000 | 6.979 | yes | converged, round 8, 82.2 s |
| marginals | Grids_15 | padded | 4.782 | 4.780 | 9.560 | yes | converged, with a warning, round 2, 9.1 s |
| marginals | Grids_15 | joined | 4.398 | 4.780 | 9.560 | yes | converged, with a warning, round 29, 164.8 s |
| marginals | Segmentation_11 | padded | 0.756 | 0.755 | 1.510 | yes | converged, with a warning, round 28, 4.7 s |
| marginals | Segmentation_11 | joined | 0.755 | 0.755 | 1.510 | yes | converged, with a warning, round 31, 736.9 s |
| marginals | Segmentation_12 | padded | 0.000 | 0.000 | 0.237 | yes | converged, round 1, 10.6 s |
| marginals | Segmentation_12 | joined | 0.000 | 0.000 | 0.237 | yes | converged, round 2, 90.7 s |
| marginals | Segmentation_13 | padded | 0.252 | 0.235 | 0.768 | yes | converged, round 2, 7.4 s |
| marginals | Segmentation_13 | joined | 0.235 | 0.235 | 0.768 | yes | converged, round 9, 314.9 s |
| marginals | Pedigree_11 | padded | 4.889 | 4.887 | 9.774 | yes | converged, round 3, 8.8 s |
| marginals | Pedigree_11 | joined | 7.146 | 4.887 | 9.774 | yes | converged, with a warning, round 21, 90.6 s |

## What went wrong
- **Our first separators made `regions:2400,labels=2` swing for 50 rounds,** and we began to try damping and momentum. The cause was the order of a pass. A separator was visited before the heads that
  come into its bucket, and so matched beliefs that were out of date. With the heads first nothing swings, and Grids_15 converges in 4 rounds instead of 51. Damping was not needed.
- **Momentum in tiles that have neighbours** changed no bound, and cost rounds as often as it saved them.
- **A large graph with few labels pays.** A round of `regions:30000` with 2 or 6 labels takes four times as long. With 6 labels, 2,400 variables then converge in 16 rounds, where 80 had
  not been enough; with 2 labels the bound gains under 2 nats in 4,335. With 180 labels nothing changes. Spending entries only where the looseness is high would mend that, and is not built.
- **A small, dense graph loses,** unless it is one tile whose junction tree fits. On 19 spins, all joined, in two tiles, the bound is 3.3 nats too high where it was 2.1, and with strong
  couplings 32 where it was 15. It used to have the entries of a whole district.
- **Tiles of 32 gain next to nothing,** since their buckets are split by seams, and a separator does not cross one.

## The last switch on size
A second reading of the districts found one more. Only a graph that was read at once got extra bits for its messages, so a large graph of integers at a temperature of 1 had 12 bits where a small one
had 32. The header now states the largest score, and both get the same. Reading a small graph at once now only makes its stated needs closer.

The `warning` on poor marginals stays as it was. It goes by a tile's mean, so a small hard part among thousands of easy variables can pass unwarned, and grids have no such warning.
