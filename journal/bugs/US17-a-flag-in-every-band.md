# US17. A flag of 254 in every band got a class

**Found by** a tester of a mapping team's work.

**How it showed.** Wrong answer. Percent with 254 or 65535 in all bands of some pixels were labeled there.

**Cause.** Only four negative values were known as flags, and only in a sample.

**Fix.** Whole probabilities are checked as each block is read, before any resampling. A pixel with data is refused if all its bands, of three or more, hold one value from 251 to 255, or in a wider type 32767, 65534 or 65535. To compare a value with a sample's sums was rejected, since a sample mostly ends with its first square. Two bands are not checked, because two sigmoids may both be certain.

**Test.** `test_a_single_undeclared_flag_among_whole_probabilities_is_refused`.

**Cost.** A pass over the first two bands of each block. Three or more sigmoids that all saturate in one pixel now need `--trust-input`.
