# A killed writer left a new confidence beside the old map

**Who found it.** A tester who reproduced the known limits.

**How it showed.** The two had different digests even after `versions`.

**The cause.** Each has a log of its own, and they are committed in turn.

**The fix.** A command first leaves an intent in the map's draft. Once the confidence is committed, `versions` commits the map from that, unless OUT has changed. To take the confidence back instead would need to know that the writer is dead.

**Later.** Each intent names the output just before it, so three outputs are finished too. A command whose map fails withdraws its claim, and restores the old map's confidence, unless another writer has claimed that since. [A Zarr in a store stays readable](../replacing-a-zarr.md). The tests are `test_a_map_is_finished_with_its_confidence_and_its_trust_map` and `test_the_old_confidence_comes_back_if_the_new_map_is_refused`.

**Later still.** A detached job took no confidence back, since a restore would overtake the next submission. [An undo now overtakes nobody](../undoing-a-companion.md).

**In the end,** [one commit](../one-commit-for-all-outputs.md) replaced the intents and the undos. No failure leaves a confidence whose map will never come, and `versions` on the map alone finishes every output.

**What stays open.** No storage changes two names at once, so a kill can always come between them. Without an exchange of names OUT is absent for a moment, since a rename over it would lose a file that came just before. We checked that again: NFS has only `link`, which needs a free name, and `rename`, which has no condition. An absence that `versions` mends is better than a loss.

**A second check,** by a fixer who had not written this, agrees on the two names. The absence on NFS is a choice, and no necessity: one could link the old map into `kept/` and then rename over it. But that turns Q38's loss on for NFS, and no order of `link`, `rename` and `unlink` avoids both: the only call that changes a taken name without freeing it drops whatever had it. The choice stands.

**A third check moved both halves to [the limits](../../docs/limits.md),** the pair as X750. From (old map, old confidence) to (new, new), each call changes one name. So after the first call one of the two is new and the other old, or one is absent. These are all the orders:

| Order | What a kill can leave | Verdict |
|---|---|---|
| Confidence, map | A new confidence beside the old map | Kept. Both are whole, their digests differ, and whoever waits for the new map finds its confidence |
| Map, confidence | The new map beside an old confidence | Worse: a program that waits for the map takes the wrong pair in runs without any fault |
| Remove the map, confidence, map | No map | Breaks the promise that OUT is the old map or the new one |
| Remove the confidence, map, confidence | A map without a confidence | No stale pair lies in the storage, but see below |
| Both names are links into a folder, which one rename replaces | Nothing wrong | A store has no links, the outputs may lie on two file systems, and a copy of OUT would no longer be a map |

The fourth was the one left to try, and we did not build it. It breaks two promises in every run, with or without a fault: the confidence is itself an output that must never be absent, and the map must come last. It needs a deletion that a store like MinIO cannot make safely ([X444](X444-an-undo-in-a-store-like-minio.md)), and a Zarr in a store has no single name to remove. Nor would it spare a reader the comparison of the digests: one who opens the old map just before any order of installs and the confidence just after has the same wrong pair.

Seamline's own readers are not misled. The only one that takes a map together with its confidence is an update, which first finishes the commit (`test_an_update_starts_from_the_map_that_belongs_to_its_confidence`). An absent map is refused as an input, and put in place by any writer (`test_a_map_that_a_killed_writer_has_left_absent_is_refused_or_put_in_place`).

**Tests.** `test_a_map_and_its_confidence_belong_together_once_both_are_finished` and `test_in_a_store_the_commit_of_the_map_decides_for_both`.

**The cost.** One more file and one more look at OUT, for a command with several outputs.
