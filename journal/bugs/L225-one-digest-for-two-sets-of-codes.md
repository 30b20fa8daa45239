# Maps with different codes had one digest

A tester of learning and the numbers left this as a lead, and its fixer repeated it. The same scores with the legends' values 0, 1, 2 and 10, 20, 300 gave maps that differed in every pixel, and one digest.

**Cause.** The solver digests its labels, which become codes only when they are written.

**Fix.** Where reports are put into the user's units, their digests get that of the codes, and the report records it. A map's proof takes it out again, so proofs are as they were, and old maps and old jobs' results can still be updated.

**Tests.** `test_the_codes_of_the_classes_count_in_the_digest` and `test_updates_of_a_map_with_codes_have_the_digests_of_their_maps`.

**Cost.** New maps with such a legend have other digests. The `parent_digest` of an update of an old one is the digest that it would have today. Names and colours still do not count.
