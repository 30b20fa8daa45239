# Different maps, and different weights, had one digest

A tester of clients and numbers labeled a raster whose top rows were class 0, and again with no data there. Both maps had one digest. So had the weights for an image and for four times its values, whose maps differed in 64% of the pixels.

**Cause.** The solver digests its own labels, in which a hole is class 0, and `Masked` adds the holes afterwards. The digest of weights covered the learned numbers, but not the recipe that makes their features.

**Fix.** `Masked` adds a digest of each tile's holes to its partial sums, for labelings, updates and marginals. The digest of weights adds that of their recipe, or for a graph that of its features and terms. A file of an earlier release still goes by the digest that it holds.

The gate is still left out. It follows from the same scenes as the recipe, so only an edit could change it alone.

**Tests.** `test_a_hole_counts_in_the_digest`, `test_an_update_that_moves_a_hole_has_the_digest_of_its_map` and `test_weights_for_other_units_have_another_digest`.

**Cost.** New results with holes, and all new weights, have other digests. No label or weight changes.
