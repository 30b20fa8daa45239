# V12. Longitudes and latitudes were read as columns and rows

**Found by** a tester of updates and vector files.

**How it showed.** Pins at 15 E and 37 N, on a bare array, pinned the pixel in row 37 and column 15.

**The cause.** On a grid without a georeference, shapes were taken as they stood, whatever CRS they declared.

**The fix.** A layer that declares a CRS is refused there. Every plain GeoJSON file claims degrees, so one is refused only if its numbers look like them: within their range, with no feature as large as a pixel. Such a file with features of over a degree is still taken for pixels.

**Test.** `test_degrees_are_not_taken_for_pixels`.

**Cost.** A layer in pixels that declares a CRS needs `--trust-input`.

**Settled as a limit.** [Declaring against guessing](../declaring-against-guessing.md) has the decision.
