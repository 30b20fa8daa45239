# One stray byte made percent pass for bytes

**Found by** the fixer of [Z14](Z14-rare-class-refused-as-percent.md), as a lead. One band of percent with a single 200 gave a map without its class.

**Cause.** Any byte from 101 to 250 counted as proof, and ended the sample. Flags, damage and the overshoot of resampling all give such bytes.

**Fix.** The sample ends early only on more than twelve different bytes from 128 up. High bytes are strays in two cases. Either they are very few beside those from 51 to 100, and the counts do not pass smoothly through 100. Or they have few values, and the counts break off at 100.

**Not chosen.** A plain ratio would refuse Z14's one building, so where nothing piles up below 100, only up to 15 pixels are strays. A plain step at 100 would refuse the votes of eight trees, which have 96 and then 128.

On chips of Dubai, it refuses all 32 bands of percent with one stray byte, and no more of 80 sound ones than before.

**Tests.** `test_a_stray_byte_does_not_make_percent_pass_for_bytes`, and the two after it.

**Cost.** A band with few different values has its whole sample read.
