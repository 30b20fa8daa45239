# The nightly run and the first screen
<!-- Checking and measuring: How a night publishes, where a warm start fails, and what the README may claim -->

## How a night publishes
`label` replaces its output whole, so the obvious script labels straight to the published path. But a job that stalls also writes its output and exits with 0,
so that script would publish a map before it knew that the map fell short. It could also die between replacing the weights and replacing the map.

So each night works in a folder of its own, and publishing is the rename of one link. The map, the weights and the report change together, and going back is pointing the link elsewhere.
The price is that the nights must be on a file system. We did not build publishing to a bucket, which has no links.

Last night's weights are scored again every night. Reusing last night's score would be quicker, but wrong as soon as somebody adds a held-out scene.

## A warm start does not unlearn
We assumed that better annotations give better weights from any start, and the first test of the script showed otherwise. It had three scenes of 48 x 48 pixels and three classes.

| Last night's weights | Tonight's annotations | Result |
|---|---|---|
| Never saw the third class (mean IoU 0.51) | Correct | `converged` in round 112, with a mean IoU of 0.48 |
| None | Correct | More than 95% of the pixels right |
| Good | The classes permuted | `round_limit` after 200 rounds |

The likely cause is that the expected errors are flat where a model is confidently wrong; we did not confirm that. The comparison on held-out scenes keeps such weights from being published,
but it would go on keeping the old ones for ever. The learner now sets aside a warm start that lacks a class, which mends the first row. For the last, the script has `--afresh`, and the guide says when to use it. Learning both ways every night would need no such advice, and would double the cost.

## What the README claims
Its table shows a mean IoU of 0.699 against 0.614 for the best filter. Alone that would mislead. Our own classifier of single pixels, followed by a sieve, gets 0.690, so the edges
mostly buy borders (a boundary F of 0.604 against 0.555). And without learning, Seamline is less accurate than the filter. The README says both beside the table.

The rows for the network, the smoother and Seamline come from `benches/learning_maps.py network`. Those for the sieve (256 pixels) and the dense CRF (`pydensecrf2`, with a weight of 4,
60 pixels and a colour distance of 5) were measured once on the same scenes with `tools/score.py`, by a script that is not in the repository. The picture has the first two of that benchmark's three crops; the third is nearly all sea.
