# Low percent and small maps of codes were read as a rare class

**Found by.** A tester of known issues.

**How it showed.** One band of percent that stayed below 80 lost its class. A map of the codes 1 and 2 (Q2) became a map of one class.

**Cause.** A rare class has the very same bytes, and [we had chosen](percent-labels-and-collars.md) to read all three as that.

**Fix.** Bytes that stay below 101 have no one meaning, so they must state their scale. `predict` never writes a single band, and is not affected.

**Test.** `test_bytes_that_have_two_meanings_are_refused` and the test before it in `tests/maps/test_look_of_scores.py`.

**Cost.** The sound bytes of a rare class now need a scale of 1/255, or `--trust-input`.
