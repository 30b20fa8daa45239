# P403: A failed write of burnt polygons dropped every pin

**Who found it.** A tester of files and outputs.

**How it showed.** The disk was full for a moment while polygons were burnt. The run ended with 0 and had none of its pins, and so did every later one, since the raster was cached. `rasterize` replaced a good file by a damaged one.

**The cause.** GDAL writes the blocks and their directory as the file is closed, and rasterio raises nothing there. The file is sparse, so a lost block reads as "no pin".

**The fix.** The draft is read back, and each part is compared with a checksum of what was painted. To burn in memory would have needed no check, but the raster can be huge, and rasterio gives no way to its sidecar there.

**Test.** `test_a_write_that_fails_unnoticed_drops_no_pin`. The finder's cases, with a preloaded `fwrite` and with `ulimit -f`, pass too.

**The cost.** Each painted block is read once more.
