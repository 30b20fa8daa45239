# PB9. Whole copies of a small `.vrt` were never deleted

**Who found it.** A tester of outputs and updates.

**How it showed.** After two updates and three fresh runs of a `.vrt` of 20 pieces, three folders of pieces were left, and `versions` did not always show them.

**The cause.** An update of a small map copies its pieces, and shares only the proof. A version's pieces were spared at its expiry if anything of the same draft was still needed, and nothing came back for them.

**The fix.** What is needed is asked by area and draft: for expiry, for the clearing of drafts, and by a commit that shares a folder.

**Test.** `test_the_pieces_of_a_small_vrt_go_once_its_updates_have_expired`.

**The cost.** None. Folders that earlier releases have left stay, and `versions` lists them as only pieces.
