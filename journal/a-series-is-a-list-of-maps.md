# A series is a list of maps
<!-- Data in and out: How several dates get all that one date has, from clouds to one commit, and which defaults they have -->

## The problem

[The solver for a series](series-two-designs.md) takes a grid for each date. But the main job is far more than a solver: formats, stores, guides, weights, rules, pins, areas, uploads, commits and Python.
Three other changes were rewriting how rasters are resampled, fetched and published at the same time. A second implementation of any of it would have been out of date when it landed.

## The decision

Each date is an ordinary `MapModel`, described by the ordinary call with its own guide and pins, and each date's map is an ordinary output. `About` stays that of one grid, and gains the dates' names.

| Option | Verdict |
|---|---|
| **A list of maps, in and out** | Chosen. Weights, the filter, the legend's rules, windows and every format worked on the first run |
| One raster with dates times classes as its bands | Every term and every check of a file's look would have had to learn of the second axis, and no programme stores its years so |
| A `Form::Series` beside `Form::Grid` | Windows, tilings and the refusals of outputs all ask for a grid's shape. A separate `Task` was enough to make the code that knows one date refuse a series |
| One output with a band for each date | `diff`, `areas`, `polygons` and `--pins` take one band, and a new year would rewrite all the others |

Only the first was built. The oldest date's map is OUT, whose log decides [the one commit](one-commit-for-all-outputs.md), so a series that grows keeps its log. The other maps and the change are its companions.
A `fetch` learns the maps' names from the job, so it takes its place among their writers only once it has found that job.

`--hold` pins dates to their published maps. We had read those as plain inputs, which was wrong: after a run that was killed between its commit and its installs, the old map was held, and the pending install then replaced it.
Now a companion's handover names its map, and a command finishes every commit that concerns a held map before it reads that.

## Clouds

A cloud must score 0 and keep its edges, and a hole must have neither. Only all dates together can tell which a pixel is. `raster::model::clouds` lies between each date's source and its terms, so the solver never sees a cloud, and all dates have the same holes.

- A date asks the others only where every one of them may have holes, which their blocks' summaries tell. The answer is kept for the next date, so the cost stays linear in the dates.
- A pin on any date counts as data. Otherwise one date would have had a label where the next had a hole, whose stand-in is class 0, and a rule could have forbidden that step.
- A raster of scores keeps its guide's edges under a cloud. Weights make their edges of the missing features, so a cloud gets their strongest edge.

## A probability of 0

We overlooked that it rules its class out. A random forest says 0 and 1 all the time, so two dates soon leave a pixel no allowed history, and one such pixel made the whole job stall with a score of -7e10.
Under `never_becomes` a probability in floats is now at least a millionth, much as one in bytes always was. To cap masks in logits likewise was turned down: a masked class would become a detour round a rule, and so appear where its user has ruled it out.

## The minimum area

The passes of [merging](merging-small-patches.md) are reused as they are, for one date after another. The question was what a patch may become.

| Option | Verdict |
|---|---|
| Merge each date by itself | It breaks `never_becomes` |
| Take only a class that both neighbouring dates allow | A pond in a field stays for good if neither may become the other, though to merge it on all dates breaks no rule. It is what happens under `never_beside` |
| **Obey the date before, and carry the new class forward as far as the rules demand** | Chosen. To stay is always allowed, so only a pin or a mask can stop it |
| Merge patches of whole histories | Every sliver between two years' borders is such a patch, and large patches would have changed |

A carried class could touch one that `never_beside` forbids, on a date whose neighbours nobody has looked at. So with that rule nothing is carried.
The passes' own account of the loss knows one date. A last round finds it exactly instead, from both labelings and the neighbours' rims. Each date costs the controller's lag once or twice, in rounds that are nearly empty.

## The defaults

`benches/yearly_maps.py --places choosing` has three places, with a guide for each date. The aims were the chain's F-score, its accuracy to 0.005, half its false change and a quarter of its patches.

| Smoothing, sharpness, change cost | Accuracy | False change | F-score | Patches |
|---|---|---|---|---|
| The chain for each pixel, at 1 | 0.882 | 0.61% | 0.832 | 1,623 |
| 5, 8, 1 | 0.880 | 0.8% | 0.822 | 362 |
| 5, 8, 1.5, which is a single date's smoothing | 0.880 | 0.32% | 0.831 | 349 |
| 5, 8, 2 | 0.880 | 0.1% | 0.808 | 346 |
| 2, 1, 1 | 0.881 | 0.51% | 0.839 | 269 |
| 2, 1, 1.25 | 0.881 | 0.31% | 0.845 | 271 |
| **2, 1, 1.5** | **0.881** | **0.19%** | **0.838** | **261** |
| 3, 1, 1.5 | 0.877 | 0.2% | 0.838 | 206 |
| 5, 1, 1.5 | 0.877 | 0.2% | 0.826 | 170 |

We had meant to keep a single date's smoothing, and it just missed two aims. The softer guide meets all four, and the solver needs fewer rounds for it.
On the four other places, run after that choice, it had 0.781, 0.77%, 0.722 and 768, against the chain's 0.778, 2.03%, 0.694 and 4,404. All four converged. A single date's smoothing had 0.781, 1.08%, 0.712 and 917 there.

## Evidence

`tests/maps/test_series.py` works the model out in NumPy, for random clouds, guides, biases, pins, areas and windows. It compares the score before and after merging, and checks the certificate. In 120 further seeds every figure agreed, but for one job that stalled.

## What is left

- **A quick `--update`.** [A correction](correcting-a-series.md) keeps the far labels, but proves all of the series again.
- **A confidence.** That of a pixel depends on its neighbours in time too.
- **The change is three floats a pixel,** which reuses the writers of marginals. It compresses to about four maps' size.
- **`--crs`** gives each date its own extent, and is refused unless those agree. `--like` works.
- **One guide for all dates is decoded once for each.**
- The live page shows the last date, and the HTTP API serves no labels of a series.
