# A killed writer left a new confidence beside the old map

**Who found it.** A tester who reproduced the known limits.

**How it showed.** The two had different digests even after `versions`.

**The cause.** Each has a log of its own, and they are committed in turn.

**The fix.** A command first leaves an intent in the map's draft. Once the confidence is committed, `versions` commits the map from that, unless OUT has changed. To take the confidence back instead would need to know that the writer is dead.

**What stays open.** If the map's commit is refused or cancelled, the confidence stays new. Without an exchange of names OUT is absent for a moment, since a rename over it would lose a file that came just before.

**Tests.** `test_a_map_and_its_confidence_belong_together_once_both_are_finished` and `test_in_a_store_the_commit_of_the_confidence_decides_for_both`.

**The cost.** One more file and one more look at OUT, for a command with several outputs.
