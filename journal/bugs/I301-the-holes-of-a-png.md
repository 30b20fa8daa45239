# I301. `areas` counted the holes of a `.png` as a class

**Found by** a reviewer of known issues.

**How it showed.** A map with holes was written as a picture. Its areas had a class 255.

**Cause.** The picture did not say which value means no data.

**Fix.** That entry of the palette is transparent, which GDAL and our reader take for nodata. Pictures that were written earlier still need a legend.

**Test.** `test_the_holes_of_a_picture_are_no_class`.

**Cost.** None.
