# M59. No report said that a raster is read as float32

**How it showed.** A raster of 64-bit logits near 1e9 `converged` with a gap of 0, and its bound was 100 below the best score of the values in the file. Integers above 2^24 fare the same.

**The cause.** A raster's model is [defined](../../docs/rasters.md#rounding) by its values as float32, and so is that of features with `--weights`. Only the documents said so, while the summary said that everything allowed for the rounding.

**The fix.** Every report of such a job has `"read_as": "float32"`, and the summary says what that means. The numbers are still those of the float32 model. A folder of arrays is read as doubles, and has no such key. Nor has a raster of up to 16 bits whose whole numbers are used as they are.

**What was not done.** To keep the doubles, every reader and the cache would need a second type. A refusal cannot tell logits that float32 has merged from a pixel whose classes were all masked with -1e9, which works today. [That proved wrong](W15-logits-near-a-billion.md).

**The test.** `test_fractions.py`: the reports say that a raster is read as float32.

**The cost.** One more key in the reports.
