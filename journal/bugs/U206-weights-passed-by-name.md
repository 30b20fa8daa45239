# U206: `weights=result` labelled with another job's weights

**Found by** a tester of clients and access.

**How it showed.** While a call computed its lazy pins, a nightly `learn` replaced `weights.json`. The call gave the map of the new weights, without an error.

**Cause.** The call checked that the file still held the result, and then passed its name. The engine read it much later.

**Fix.** The content, which a result always has in memory, is handed over in the call's own folder.

**Test.** `test_a_call_labels_with_the_weights_that_it_was_given`.

**Cost.** One small temporary file.
