# I404. A result that was given as an argument lost its place and its classes

**Found by** a tester of inputs, stores and publishing.

**How it showed.** `evaluate(may, "truth.tif")` gave 0.36 for a truth that lay 40 pixels east, where the saved map gave 0.999. As `previous=` under another order of classes, it pulled water towards grass.

**Cause.** A result was unwrapped to its bare values.

**Fix.** The values now carry the CRS, the transform and the class names as attributes, so the engine's one set of rules applies. We did not save the result to a temporary file, which would have had to be repeated for `Scene`.

**Test.** `test_a_result_keeps_its_place` and `test_an_earlier_map_with_other_codes_is_refused`.

**Cost.** None. Results in a list still count as bare arrays.
