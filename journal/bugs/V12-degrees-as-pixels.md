# V12. Longitudes and latitudes were read as columns and rows

**Found by** a tester of updates and vector files.

**How it showed.** Pins at 15 E and 37 N, on a bare array, pinned the pixel in row 37 and column 15.

**The cause.** On a grid without a georeference, shapes were taken as they stood, whatever CRS they declared.

**The fix.** A layer that declares a CRS is refused there. Every plain GeoJSON file claims degrees, so one is refused only if its numbers look like them: within their range, with no feature as large as a pixel. Such a file with features of over a degree is still taken for pixels.

**Test.** `test_degrees_are_not_taken_for_pixels`.

**Cost.** A layer in pixels that declares a CRS needs `--trust-input`.

**Settled as a limit.** [Declaring against guessing](../declaring-against-guessing.md) has the decision.

**Fixed by a declaration.** The guess that whole and half numbers are pixels is deleted. A plain GeoJSON file whose numbers are all within the range of degrees is refused on a grid without a georeference, unless `--trust-input` says that it is in pixels. The test is `test_a_box_of_whole_degrees_is_not_taken_for_pixels`. It costs that flag where all features lie in a chip's first 90 rows and 360 columns. One case of `test_a_layer_in_pixels_lies_on_a_bare_array` was such a file, and now declares it.
