# A33. The mark of a forgotten job took its rival's result with it

**How it showed.** Each side of a recovery finishes a different job under one key, and one side forgets its own. After the merge the other job had a new id and no result. If its input was gone, the result was lost.

**The cause.** The mark stays under the old id, and a node that learned of it dropped all results under that id.

**The fix.** A node keeps the results that a displaced job is to have until it has given them the new id. The leader sends a node no mark before the node knows of those jobs.

**Test.** `test_a_result_outlasts_its_input_though_the_other_side_has_forgotten_its_rival`.

**The cost.** None.
