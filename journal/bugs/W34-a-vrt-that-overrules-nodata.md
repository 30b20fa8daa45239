# W34. A VRT that overruled a file's nodata value was misread

**Found by** a reviewer of the documents.

**How it showed.** After `gdal_translate -of VRT -a_nodata none`, GDAL shows the file's holes as data. The map had holes there.

**Cause.** Each file marks its own holes before the mosaic sees its pixels.

**Fix.** Such a VRT is refused. To read it as GDAL does would label the holes of every VRT that was typed without a nodata value, which the manual had allowed. [A VRT that ignores a mask](a-vrt-that-ignores-a-mask.md) was mended later.

**Test.** `tests/maps/test_nodata_of_vrts.py`.

**Cost.** A typed VRT must state its files' nodata value.
