# TL3. An update read a new guide by the scale of the old one

**Who found it.** A tester of the clients.

**How it showed.** A photograph of bytes was replaced by the same in 16 bits. After `--update` all smoothing was gone, and 37% of the labels differed from those of a fresh run. With the guide divided by 255, the bound was below the score of a fresh run.

**The cause.** The scale of contrast enters every edge, so an update kept that of its parent, or any edit of the guide would have woken all tiles. Nothing checked that it still fitted.

**The fix.** The update compares it with the sample that it has just taken, for the guide and for the filter, and for each date of a series. Within a factor of 3.5 in the square of the contrast it keeps the scale, which the manual now says. Otherwise it takes the new one and reads every tile. The comparison is always with the kept scale, so small edits cannot add up. Under `--changed` it takes a sample if over half of the map is named.

A factor of 1.5 was tried first. But a patch of noise on 4% of a guide moved the mean square 3.2 times, and such an edit is meant to stay cheap. One more bit for each value moves it 4 times. On one made-up scene of five classes, a sharpness 3.5 times lower changed 0.02% of the labels, and one 3.5 times higher 2.1%.

**Test.** `tests/maps/test_updates_of_a_guide.py`.

**The cost.** An edit that moves the scale so far costs a whole run. A `--changed` that names less than half of the map still keeps the scale unchecked, since a sample needs the listing that the flag is there to save.
