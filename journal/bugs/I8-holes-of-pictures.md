# An RGB PNG's transparent colour and a JPEG's mask were ignored

**Found by.** A tester of inputs.

**How it showed.** The collar of such a picture got a class.

**Cause.** `tRNS` was read only for one band, and nothing looked for the mask that GDAL appends to a JPEG.

**Fix.** A transparent grey is the nodata value. Any other transparent colour, an appended mask and CMYK are refused, with the command that converts the picture.

**Test.** The last two tests in `tests/maps/test_bands_called_alpha.py`.

**Cost.** Two small reads for a JPEG.
