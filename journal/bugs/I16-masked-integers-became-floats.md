# Masked integers were read by the rules for floats

**Found by.** A tester of inputs, and one of learning.

**How it showed.** Masked byte probabilities were refused, and masked whole logits gave other labels than their file. This is L11 too.

**Cause.** Masking makes floats, in xarray and in our own code, and the engine's rules go by the type.

**Fix.** Python hands over the type that the values had, once it has seen that they still fit it.

**Test.** `tests/python/test_every_door.py`, and `test_masked_bytes_that_were_divided_in_place_are_floats` in `tests/python/test_stale_metadata.py`.

**Cost.** One more pass over such an array.
