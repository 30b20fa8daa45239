# Testing the fixes from outside
<!-- Checking and measuring: Do the first fixes and redesigns of 0.6.0 hold in cases that their authors did not think of? -->

Somebody who wrote none of this code ran the real program against a plain twin of each input, or against 0.5.0. [The records under faults](the-promise-checks.md#the-runs-on-the-way-to-060) are with the others.

## What was found

| Bug | How |
|---|---|
| [T601](bugs/T601-two-stray-quotation-marks.md): two stray quotation marks dropped a row | The guard's own test had its notes in the last column, so we moved them to the first |
| [T602](bugs/T602-an-update-keeps-an-earlier-merge.md): an update kept the forbidden contacts of a map of 0.5.0 | Each fix was also tried on a parent that the old program had written |
| [T603](bugs/T603-probabilities-with-a-floor.md): probabilities with a floor were refused | About 90 kinds of sound scores were given to both programs |
| Two promises of the frozen list had been reworded | Their words are back, and the changes are announced breaks |

## What held

| Mechanism | Cases |
|---|---|
| `--bands` | Twelve layouts, seven pairs of type and nodata value, overlapping mosaics, updates, and eight kinds of array in Python. Each gave the labels of a raster with only those bands |
| Filling holes | Sparse files and missing files of a mosaic, with a guide, the filter, `--min-area`, marginals and updates |
| A minimum in hectares | With `never_beside`, `--bbox` and `--update`, against geodesic areas. Its two tests in `test_any_crs.py` passed on 20 seeds |
| Edits that keep a size and a time | Pins, a guide, an area, an earlier map, a sidecar and GeoJSON |
| Vector files | About 70 tables, formats and servers, some of which answer 400, 401 or 403 for a missing sidecar |
| One commit for all outputs | 117 histories with a confidence and a trust map, of which eight used a store. They had about 460 kills before a drawn system call, pairs of writers, frozen writers, restores, moved folders, and logs of 0.5.0 |
| Sums of a Zarr's files | Five layouts on a disk and three in MinIO, with windows, and with updates after chunks were edited, swapped, added and removed |
| One form of scores | 120 drawn mixes of biases, earlier maps, pins, rules and guides, with up to 180 classes, against the build before. Only the scores of two differed: a pinned hole now pays the change cost, as any pinned pixel does. Holes under a bias changed on purpose, and were not compared |
| The watershed of 6,144 x 6,144 | Three core nodes and two workers with a store lost their leader and then a worker. The map had the digest and the bytes of one process |

One history was flagged, since the last map whose run had exited with 0 was no longer kept. Two later runs had each been killed with all their outputs in place, and by the versions that were left, after their last record. Such a run counts as a whole one, so we hold the oracle to be too strict. That was not staged again.

## Refusals that are new

0.5.0 took these, and each is now refused with exit code 2. All are rare, and were left.

- A Shapefile that is named by its `.dbf`.
- A table on a server that answers every missing name with a page of HTML, which is then taken for its `.prj`.
- A table of `x` and `y` with a note of several lines, of which one begins with two numbers.

## What was not tried

A chunk that changes in the middle of a job under sums: our edits seem to have come after the job had read its input, for it gave the unedited map. Nor were sums tried on a cluster or at their real size.
