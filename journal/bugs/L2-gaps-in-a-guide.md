# Weights took a gap in their guide for black ground

A tester of clients and numbers cut gaps into the guides of three Dubai scenes. The weights overruled the network there with a trust of nearly 1, and had an accuracy of 0.35 where the network had 0.83. A rim of 40 pixels suffered too.

**Cause.** `Guided` gave 0 where the guide had no data. That was harmless while a guide made only edges, but under `--scores` its bands are features. The gate skipped those pixels, so their trust was that of the ground around them.

**Fix.** `Trust::gaps` says where the gaps are. The trust is 0 there, so the network decides, with the fallback's edges. The pixels count in no window of their neighbours' features, and learning takes them for no data.

Zeros that the file does not declare are a gap too, unless black is among the annotated colours. That keeps a guide of heights, whose ground is 0.

To take all trust from every pixel whose features reach a gap would have been simpler. But a nodata value of 0 leaves single pixels all over a shadow, and each would have cost a square of 81 pixels a side.

**Tests.** `test_the_network_decides_in_a_guides_gaps_and_their_rims_are_unharmed`, `test_black_ground_that_was_annotated_is_no_gap` and `test_nothing_is_learned_from_a_guides_gaps`.

**Cost.** Maps and weights change where a guide has gaps. Blocks that touch one read the guide twice more.
