# TL7. `result.digest` was that of other labels under `min_area`

**Who found it.** A tester of the clients.

**How it showed.** Results with different `min_area`, and hundreds of different labels, had one digest.

**The cause.** It was the digest from before merging, while `score` and `gap` were those of the written labels.

**The fix.** It is that of the written labels. `report["digest"]` stays as it was.

**Test.** `test_the_digest_of_a_result_is_that_of_its_merged_labels`.

**The cost.** A digest that was noted under `min_area` is another one now.
