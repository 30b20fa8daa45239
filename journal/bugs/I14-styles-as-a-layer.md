# A GeoPackage with its style was refused

**Found by.** A tester of inputs.

**How it showed.** Pins from a file in which QGIS had saved a style were said to have two layers.

**Cause.** The table `layer_styles` was counted. The other three cases of this report had been mended with the change to vector inputs.

**Fix.** That table is no layer.

**Test.** `test_the_styles_that_qgis_has_saved_are_no_layer` in `tests/python/test_classes_of_polygons.py`.

**Cost.** None.
