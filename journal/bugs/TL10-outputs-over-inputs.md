# TL10. An output could replace the annotations, or the raster of `--like`

**Who found it.** A tester of the clients.

**How it showed.** `learn --annotations drawn.json -o drawn.json` replaced the polygons by weights. With `--overwrite`, a map replaced the image whose grid it took.

**The cause.** The program saw only the raster that had been drawn from the polygons, and `--like` was not among the inputs that it checked.

**The fix.** The names are checked before anything is drawn, in the command and in Python. `--like` counts as an input unless it is a map that Seamline has published, which a rerun may well name.

**Test.** `test_weights_do_not_replace_the_polygons_that_they_are_learned_from`, and the test after it.

**The cost.** None.
