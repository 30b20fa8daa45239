# RD10. Resampled probabilities of 0 and 1 rounded to nothing

**Found by** a tester of formats and stores.

**How it showed.** Wrong answer. Five times coarser, 64% of the map had a class that no pixel had.

**Cause.** Means of integers were rounded to the input's unit, though whole probabilities may have any total.

**Fix.** A pixel whose rounded means add up to 31 or less is resampled again in floats, and given in a unit that fills a byte. A 0 counts as a quarter there, as in the model, so a class of any share beats one of none. This is decided for each pixel, and needs no sample. To scale the source first was rejected, since it would weigh neighbours with different totals differently. Booleans are resampled as floats.

**Test.** `test_small_whole_probabilities_keep_their_proportions`.

**Cost.** One saturating sum over the bands that a resampled block has. A block with such pixels is resampled twice.
