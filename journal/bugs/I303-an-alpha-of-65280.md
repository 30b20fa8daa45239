# I303. A guide's alpha of 65,280 was refused

**Found by** a tester of inputs, as a lead.

**How it showed.** An RGBA image whose bytes had been shifted into 16 bits was refused, since its alpha seemed to hold data.

**Cause.** Only 1 and a power of two less one counted as opaque.

**Fix.** So does 65,280.

**Test.** `test_a_guide_of_bytes_that_were_shifted_into_16_bits_keeps_its_alpha`.

**Cost.** None.
