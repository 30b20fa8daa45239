# One reader for legends, and one way to vector files
<!-- Data in and out: Who reads a legend, and how a vector file gets to GDAL -->

## The problem
A tester found six faults with exit code 0, which had one cause: a file had a second reader, with rules of its own.

| Bug | What happened | The second reader |
|---|---|---|
| V602 | `never_beside` at the top of a legend was ignored. `areas` took `"Value"` for no value, and gave oak the town's 3.2 ha for its own 12.8 | Python's `json`, with no checks |
| V603 | After an edit of an area at a URL, a second call still solved 64 pixels, and not 324. A store's endpoint was not heeded | GDAL's network code, with its cache and its variables |
| V604 | `!area.gpkg` read `area.gpkg` | pyogrio, which parses a path as a URI |
| V605 | A table of 40 points with one open quotation mark gave 20 | GDAL's reader of CSV |
| V606 | `--min-area town=0,5ha` meant 0 for towns and 5 ha for all else | None: the comma has two meanings. It is refused now |

## What was chosen
**Legends.** `Legend::parse` is the only reader, and denies unknown keys at every level. Python gets a `Codebook` of names and codes from it. Names that come from a map or from bands become a `Codebook` directly, where they used to be dressed up as a legend.

**Vector files.** GDAL sees only `/proc/self/fd/N/RANDOM.ENDING`. For a file on a disk that is a link, and for a URL a copy that our store layer has made. A Shapefile's five files are opened, copied and opened again, and must have kept their versions.

| Option | Why not |
|---|---|
| Clear GDAL's cache, and translate our settings into its variables | That leaves two clients, which would drift apart again |
| Hand pyogrio the bytes | A Shapefile has several files, and a GeoPackage's latest edits may be in its `-wal`. SQLite finds that through a link |
| A link in the temporary folder, by its own path | `TMPDIR` may have a `!` too, and so may the folder in which an output's draft must lie |
| A fixed name for the link | GDAL keeps an archive's listing by its name |

The cost is that a far file is fetched whole, even if one layer of it is wanted. All features of that layer were read before too.

**Tables.** Python's `csv` reads them. Counting GDAL's rows, as we count GeoJSON's points, would have needed that reader anyway. Its strict mode is not enough: a second stray mark closes the first, and the result is valid CSV. It also refuses `"old" road`, which loses nothing. So a cell may have several lines, unless one of those lines has coordinates in the place of a row's.

## What else turned up
Cutting each format short at 14 places found that a damaged FlatGeobuf file ended in a traceback, and that a damaged `.prj` counted as none. Both are refused now. Three crashes and refusals went with the old reader (V607): an output whose name a GeoPackage's layer cannot have, tables that counted as layers, and a column of WKT that hid the longitudes.

The tests are in `tests/python/test_reading_vectors.py`.
