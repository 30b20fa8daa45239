# A gate on the real map
<!-- For its users: What a night must score and compare before it publishes -->

In 0.6.0 a night could publish a map with a mean IoU of 0.44 and report 0.97 (US21). Its gate judged trial maps that were made with fewer flags than the real one, and its limit on change was skipped when the grid differed (US3). Each check stood beside the thing that it guarded, and not on it.

## What is scored
| Option | Why it lost or won |
|---|---|
| Give the trials all flags, and judge those | A trial covers only the surroundings of held-out polygons. That cuts patches, so `--min-area` merges other ones than on the map. And the mosaic may be replaced between the trial and the map |
| Label the whole mosaic with each set of weights | It is exact, and doubles the night's largest job |
| **Let trials with the map's flags choose the weights, and judge the map itself** | It costs one more pass over the map |

The chosen weights may fail where the others would have passed. That costs a night, and publishes nothing wrong.

- **Held-out scenes are not on the map,** even if their georeference says so: the project's own test scenes all share one place. Their trials are judged, with all flags that can hold on other ground. An area in hectares becomes the mosaic's number of pixels, since a scene may have no CRS.
- **Annotations outside `--aoi` or `--window`** would count as wrong. They are left out for the map and the network alike, where the map has no label although its trial has one. So a hole in the mosaic still counts against the map. If none is left, or a window has no georeference to lay them by, the trial is judged, and the report says so.
- **Pins and `--previous` may hold the held-out truth.** No trial takes them, and both the trial and the map must pass ([AP1](bugs/AP1-pins-answered-for-the-weights.md)).
- **A wrong guess:** the trials first took `--tolerance` and `--tile` too. An existing test showed a scene of 48 pixels stalling on those, which would have failed nights that used to pass.

## What is a change
| Earlier | Tonight | Counts |
|---|---|---|
| A class | Another class, no label, or beyond the grid | Yes |
| No label | A class | Yes, as in 0.6.0. A lost nodata value looks so |
| Beyond the grid | A class | No, and it does not enlarge the whole either, or growth would dilute a bad flight |

The price of the second row is that a sheet which arrives inside the mosaic's bounds counts, and one at its edge does not. Counting neither would have been more even, but would have weakened a gate that users rely on.

## How it is checked
`tests/test_a_week_of_nights.py` runs seven nights in a seeded order. Its scorer reads each map with GDAL, lays it on the true ground by the names of its classes, and says what the report must hold and whether the night must be published. A week took 49 s on a loaded machine, so CI runs one. `SEAMLINE_TEST_BATCHES` gives more.
