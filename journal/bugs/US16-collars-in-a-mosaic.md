# US16. Tiles with collars of zeros passed as a mosaic

**Found by** a tester of a mapping team's work.

**How it showed.** Wrong answer. Two tiles that were each refused gave 29% more labels than there was ground.

**Cause.** Only the corners of the joined frame were looked at, and no file covers some of those.

**Fix.** The file in the middle of the window, or else the first, is judged as it would be alone, but under the mosaic's nodata value. One file stands for all, since each further one is another chance to take a cloud for a collar. A mosaic in which only other files have collars still passes.

**Test.** `test_tiles_that_are_refused_for_their_collars_are_refused_as_a_mosaic`.

**Cost.** Two more blocks are read when a mosaic of logits is described.
