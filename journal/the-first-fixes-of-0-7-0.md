# The first fixes of 0.7.0
<!-- Many bugs at once: What fresh testers found in 0.6.0 and in its fixes, what those cost, and which leads are left -->

Testers had found 136 bugs in 0.6.0. The losses and the wrong answers were mended first, and each has its page in `bugs/`. This page has what lies between those pages.

## What was checked
Three new testers spent up to an hour on 0.6.0, and found 33 more bugs. Five others then attacked the fixes for 15 to 25 minutes each, and found 23, of which 17 were new with a fix.

| Tester | Finds | What held |
|---|---|---|
| The core | TC1 to TC7 | Four records with 320 jobs and 33 faults had no wrong bit and no lost job or round. They did not check partitions, clocks, deadlines, access or rival writers |
| The clients | TL1 to TL13 | 48 resampled jobs under 24 kills and pauses equalled one process. Eleven codings by five doors agreed |
| The operator's tools | TO1 to TO13 | About 2,200 writes with a failing or full disk left the old map or the new. Some 50 drains under faults lost nothing |
| Repeats and restores | AO1 to AO8 | Fourteen kinds of repeated update, and the state folders of 0.6.0 |
| Upgrades and the cluster | AC1 to AC4 | Clusters of 0.5.0 and 0.6.0 kept their bits through kills, an added store and the loss of every disk |
| Python and the models | AP1 to AP4 | 33 races of `predict`, and the weights, maps and stores of 0.6.0 |
| Reading and the products | BR1 to BR3 | Resampled votes, STAC's names of bands, zones in another CRS, and the new golden answer of marginals |
| Outages and later outputs | BC1 to BC4 | A rescaled guide, keyed uploads across restarts, and the bits through an input's outage |

**No tester has yet attacked** imports, the fleet's verdicts on deadly tiles and full disks, balance and painters at scale, the number of replicas, the changes to sampled learning and region graphs, or the fixes of AO2, AO3, AC1, AC4, AP1, BR1, BR2, BC1 and of TC1's own bug. The project's own check of the promises has not been run on these fixes.

The lesson of those five is an old one. The worst find, AP1, was a false gate that came straight from the fix of a false gate: once a night scored its real map, the pins in that map could score for it.

## What the fixes cost
| In | Cost |
|---|---|
| Formats | Disk format 8 and wire format 10. Each tile's output has 4 more bytes, and a record in an output's log up to 2.3 KB |
| An upgrade | A map's first update reads all of its input. The first night starts afresh |
| Learning | A night that withdraws an annotation starts afresh. With a store, each round makes one more write. Dubai's mean IoU fell from 0.705 to 0.703 |
| The nightly run | One more pass over the map, or up to four with an area or a window |
| Reading | A tile index that is not in degrees has all its files opened |
| Zones | Reprojecting a million vertices takes 4.5 s and not 0.8, by two runs on a busy machine |
| A fleet | A lone sick node's begun shards move 3 s later |

5b5deda9 and b4ea27e3 were timed by turns on 32 idle cores of an AMD EPYC, three times each, with equal digests. The raster is a deflated GeoTIFF of 6,144 x 6,144 pixels with 20 bands of byte probabilities, read with 8 threads.

| Seconds | 5b5deda9 | b4ea27e3 |
|---|---|---|
| `label mosaic:16384x16384,seed=7` | 6.04, 6.37, 6.39 | 6.65, 6.56, 6.70 |
| `label` of the raster | 2.81, 2.90, 2.88 | 2.97, 2.89, 2.89 |
| Its update with one block of pins | 0.35, 0.34, 0.35 | 0.39, 0.35, 0.34 |
| The raster resampled to another CRS | 3.71, 3.85, 3.64 | 3.66, 3.71, 3.72 |
| `marginals` of 2,048 x 2,048 of it | 3.41, 3.42, 3.37 | 3.32, 3.25, 3.28 |

The first seemed 4% slower, but that [did not repeat](a-pixels-time.md#the-mosaic-was-not-slower). No cluster was timed.

## Leads that are left
- The 1,001st unfinished job gets 503, so the program waits without end. Admission counts only the nodes that are up, so a short freeze may refuse a job for good.
- A rewound learning job starts over at each change of leader. `forget` takes 404 after a failed attempt for success.
- Under `--crs`, `--hold` with a date of another extent gives the new map another grid than the held ones.
- Weights take a legend whose names are all new, by position. A finished store of `predict` is taken for another `crs=` whose pixels fall alike.
- Zone ids above 2^53 in GeoJSON can become floats, and merge.
- A fresh start that exceeds `--max-change` may fail every later night, since `current` never advances.
- `versions --restore` of the current number exits with 0 even if another program has replaced OUT.
- Undeclared flags that lie wholly outside `--aoi` or `--window` now refuse a job. Restoring a series' current version is refused if a sibling was removed.
- Adding a store while one of three disks is empty left `cluster up` waiting, once.
- The golden test of stored types covers the protocol's, and not specs, proofs or the logs of outputs.
- The simulator's referee accepts a whole copy in a store in any scenario. It should do so only after a move has been committed. Its leader also goes on committing while its store is down.
- The spread of a resampled change is sampled at each patch's middle, in quadratic time. Updates still have their own corners and reaches beside the reader's.
- `test_so_it_does_with_the_least_memory` twice exceeded its limit on the quick build, with 89.3 MiB against 87. It has passed on the release build.
