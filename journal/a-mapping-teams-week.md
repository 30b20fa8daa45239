# A mapping team's week
<!-- Checking and measuring: Whether a team gets from its own files to its client's product with the manual alone -->

**The problem.** Tried as a mapping team would try it, 0.3.0 earned a pilot and not adoption: nearly everything after the first map was left to the user. This release added those steps one at a time, each with its own tests.
Nobody had walked through all of them in a row.

**The method.** Somebody who had read none of the code repeated that week from the manual. The data were Dubai's tile 4 (8.4 megapixels, with a made-up UTM georeference) and its U-Net. The annotations were a GeoPackage,
the held-out ones GeoJSON in degrees, and the county a Shapefile in the next UTM zone. The second date and the re-flown line were a change of brightness with noise. Each figure is from one run of 6af4c3c4 on a busy machine.

| Step | With 0.3.0 | Now |
|---|---|---|
| Learn, and score on held-out ground | A float stack and scenes that were cut by hand gave an accuracy of 0.809 and a mean IoU of 0.653 | One command on the vector files gives 0.812 and 0.659, and prints the network's 0.746 and 0.586 below them |
| A county, with a least area of 100 m², 20 for buildings and none for roads | Not possible | The smallest patches have 100, 22 and 2 pixels. Merging takes the written map's gap from 0.03% to 3.9%, and the summary says so |
| Polygons and hectares | Not possible | 718 valid polygons, whose hectares add up to those of `areas` |
| Areas from 500 points | Counting overstated buildings by 9% | Counting overstates them by 7%. All five true areas lie within their intervals |
| Two polygons and a centre line as corrections | A full solve | 5 of 130 tiles wake, and the 4,019 labels that it reports as changed are those that differ. Leaving out a colleague's pins gives the warning |
| A line is flown again, in a mosaic of 221 COGs | All again, and 347 labels changed far from the line | 20 tiles wake, and no label changes far from it. A cluster's `.vrt` and one process's `.zarr` get one digest |
| Buildings must not touch water | Only with arrays in memory | 483 such edges become none, at about 15 s a megapixel |
| False change between two dates, with smoothing alone | 5.2% | 0.6% with `--previous` |
| The same with learned weights | 7.1%, on one scene | **20% of the mosaic, and still 11.5% with `--previous`.** `--change-cost 2` gives 1.9% |
| The nightly script | Only folders of scenes | It takes the same vector files |
| A cluster's result by its address | Not possible | GDAL reads the checksum of the fetched map, and QGIS draws the same picture |

No step needed code of the user's. The one poor result is the default cost of change under learned weights, which look at the image too, and so change their mind with the light far more than the network does.

## What tripped us

- A map that was made with `--min-area` cannot be updated, and the tutorial's map is one. A team has to keep a working map for its corrections, and make the client's afresh.
- QGIS 3.22, which is Debian's, places every map rightly, but only a `.vrt` gets a legend of exactly its classes. A `.tif` has 256 entries, the one at a cluster's address has numbers for names, and a `.zarr` is grey.
  It cannot open `predict`'s store, though a newer GDAL can. It also warned of our GeoPackages' version.
- `evaluate` printed "class 0" for a class whose name it had just used.

## Files as people type them

We then saved small samples again in about 250 ways: other encodings and line ends, spreadsheets' habits, and slips of the hand.

| File | Variants | Misread in silence |
|---|---|---|
| A list of GeoTIFFs | 12 | None |
| Reference points as a table | 100 | None. Title rows and decimal commas are refused, with the cause |
| A legend with rules | 48 | A group whose accent was encoded in two ways became two groups |
| GeoJSON | 95 | GDAL leaves out a feature whose `type` is not exactly `Feature`. If all were so, the file passed for an empty layer and pinned nothing |

Asking what else GDAL leaves out found holes and parts of polygons with a bad coordinate. Asking where else a name and a code can disagree found the worst fault of the day:
**last year's map names its classes, and nothing compared those names with this year's legend.** With another order of the classes, `--previous` pulled water towards soil, and `evaluate` gave two equal maps an accuracy of 0.31.
The same had been mended for a raster's bands at the start of this release. Its sibling came in later, with the features that read a map as input.

**A wrong guess.** One variant ended in a segmentation fault, which we blamed on its ASCII locale. The Python module had been overwritten in place at that second.
