# A mask beside a piece was deleted

**Who found it.** A tester of publishing.

**How it showed.** `0-0.tif.msk` among a `.vrt`'s pieces was gone two runs later.

**The cause.** Sidecars are no edits, so the version expired, and its folder was removed whole.

**The fix.** The removal of pieces leaves any sidecar, as that of a kept map does.

**Tests.** `test_a_mask_beside_a_piece_outlasts_the_piece`.

**The cost.** One more listing.
