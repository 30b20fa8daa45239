# BR1. A field of dates empties a layer in Esri's JSON, and its pins are dropped

**Found by** a tester who attacked the fixes of reading.

**Kind.** A wrong answer with exit code 0, and a regression of 152417fc: 0.6.0 does not have it. polygons.md lists GeoJSON and not Esri's JSON, but a `.json` is taken without a word, and no feature may be dropped.

**How it shows.** Give `label --pins` a `.json` as ArcGIS exports it, with a field of the type `esriFieldTypeDate`, such as the date of the last edit. The map is the one without pins, and there is no warning. `--aoi` says that the file is empty, and `evaluate` that no pixel is annotated. Without that field, or with 0.6.0, the pins hold. TopoJSON with a date is emptied alike. JSON-FG with a `time` ends in a traceback, `IndexError: index 0 is out of bounds`, where 0.6.0 read it.

**Cause.** `features_in` (`python/seamline/_layers.py`) takes any JSON file that still has a column of times for a sequence of features. `as_collection` then wraps the whole document as the one feature of a collection, in which GDAL finds nothing. That empty result replaces the shapes and the columns. `check_all_was_read` does not notice, since it counts only GeoJSON's coordinates.

**Fix.** The second reading is made only if the driver is `GeoJSONSeq`. It costs nothing that can be measured.

**Test.** `test_pins_in_esris_json_hold_though_they_have_a_date`.
