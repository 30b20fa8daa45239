# OP4. A shared update opened the private version before it

**Who found it.** A tester of the operator's tools.

**How it showed.** Ada updated a private `.vrt` with `--share bob`. Bob could then give a piece that the update had replaced as the pins of his own job, and so read her private labels.

**The cause.** A draft's files counted as those of the latest version that had any folder of that draft. An update takes over its parent's folder of the proof, and a large one the folder of pieces too, with the pieces that it has replaced.

**The fix.** A later version answers only for the very pieces that it shows, which are the latest of each name in its folders. Everything else, second copies and proofs included, stays with the draft's own version. The index could have told the same, but it may be replaced between the reading of the log and of itself, whereas folders never change.

**Test.** `test_a_shared_update_opens_only_the_pieces_that_it_shows`.

**The cost.** A submission whose input is an updated `.vrt` that shares pieces lists their folders once for each version that is still there.
