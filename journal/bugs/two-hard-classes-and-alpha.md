# The second of two hard classes became a mask

**Found by** a tester of inputs, as a lead. Two bands of 0 and 255, of which a writer had called the second alpha, gave holes wherever the first class was.

**Cause.** The rule that knows a hard class asked for several bands before the alpha. One band of 255 under a clear alpha may just be a white fill.

**Fix.** One band counts too, unless some pixel has 255 in both. A class with a true alpha has such pixels wherever it occurs, and two classes have none.

**Tests.** `test_the_second_of_two_hard_classes_is_not_taken_for_a_mask`, and the one after it.

**Cost.** A band that is 0 in all its data and 255 in all its holes has the same bytes, and is refused.
