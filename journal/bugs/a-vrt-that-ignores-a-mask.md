# A file's mask made holes in a VRT that ignores it

**Found by** the fixer of [W34](W34-a-vrt-that-overrules-nodata.md).

**How it showed.** After `gdal_translate -of VRT -mask none`, or with a true alpha band left out, GDAL shows the hidden pixels as data. The map had holes there.

**Cause.** Each file applies its own mask before the mosaic sees its pixels.

**Fix.** Such a VRT is refused, as one that overrules a nodata value is.

**A failed attempt.** The first rule also refused `gdalbuildvrt -separate`, which in GDAL 3.6 drops masks unasked. The manual promises to read that, and nobody who stacks files has asked for their holes to be labeled. So in a stack the masks still count.

**Tests.** `tests/maps/test_nodata_of_vrts.py`.

**Cost.** The mask is not read for this, so one that hides nothing is refused too.
