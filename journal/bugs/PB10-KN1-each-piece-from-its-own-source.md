# PB10, KN1. A restore passed over the second copy, or over an edit

**Who found it.** A tester of outputs and updates found the first. The second was a known limit.

**How it showed.** A large `.vrt` that was removed with its folder of pieces could not be restored, though all its originals were there. And a hand edit of a piece that only the replaced version showed did not come back with that version.

**The cause.** A restore decided by folders. It refused an empty one before it looked for originals. If a later version had taken over an edited folder, it made all pieces from the originals, as if each edit had been meant for the later version.

**The fix.** It decides by pieces. One that is lost, or that a later version shows, comes from its original. Any other is compared with its original, and if it differs the edit comes back, and the new version counts as edited.

**Test.** `tests/publishing/test_restoring_pieces.py`.

**The cost.** A restore out of a damaged or edited folder reads the pieces that only its version shows twice more.
