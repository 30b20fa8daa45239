# A lazy array was cast to the type that it claimed

**Found by.** A tester of inputs.

**How it showed.** Probabilities from `map_blocks`, with an image of integers as the template, gave a map without any data.

**Cause.** Each computed part was cast to the declared type.

**Fix.** A part that the cast would change is refused, and so is one of another shape than it claims.

**Test.** `test_a_lazy_array_must_give_the_type_and_the_shape_that_it_claims` in `tests/python/test_stale_metadata.py`.

**Cost.** None.
