# L201. With one layer of truth, each map got another's

**Found by** a tester of learning and the numbers.

**How it showed.** `evaluate west.tif truth.gpkg east.tif truth.gpkg` scored only the sheets' overlap: 1.0, where 0.828 was right.

**Cause.** The command replaced the last word that named the layer, while it went through the pairs from the first.

**Fix.** It goes through them from the last.

**Test.** `test_one_layer_is_the_truth_of_several_maps`.

**Cost.** None.
