# Y5: a small window waits for a search of the whole frame

**Open. Found by** a tester of the fixes. [The fix of L1](L1-an-empty-sample.md) caused it.

Scores and a guide of 50,000 x 50,000 have one small site, and store their blank blocks, as GDAL does by default. On a busy machine, a window of 128 x 128 took 27 s in tiles and 94 s in strips, where it had taken half a second. Without stored blank blocks it takes under a second.

`sample_contrast` has `Sampler::search` go through the guide's whole extent, on one thread. No fix has been tried. We keep L1's, since that bug gave a wrong map and this one costs only time. `test_a_window_does_not_read_the_blank_blocks_of_a_whole_frame` is expected to fail. To search only near the window would give it other strengths than the whole map has.

The sample may depend only on the pixels, and a stored block is not known to be blank until it has been read. So an exact fix can make the search quicker, but cannot pass that test, which forbids the read.
