# V14. An update kept a confidence from before the last run

**Found by** a tester of updates and vector files.

**How it showed.** A run without `--confidence` added pins that agreed with the map. The next update left the confidence at those pins below 1.

**The cause.** The confidence was taken for the parent's if their provenances were equal, and those do not cover the pins' content.

**The fix.** Each commit names the claim of its run's OUT. Only a confidence from the parent's own run is kept.

**Test.** `test_a_confidence_that_was_left_out_is_written_whole_though_the_map_is_the_same`.

**Cost.** The first update of an older map writes its confidence whole.
