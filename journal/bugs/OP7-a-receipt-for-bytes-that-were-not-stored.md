# OP7. A map that was publishing during an upgrade could not be updated

**Found by** a tester of upgrades.

**How it showed.** A detached job of 0.5.0 had stored one part of its proof when the nodes were upgraded. It ended `done`, with the right labels, but `--update` exited with 2: "it carries no proof, or a damaged one".

**Cause.** The first guess was that the new publisher could not parse the old part, and published no proof. The stored objects showed otherwise: the proof's tree was whole, and the old part could be read. A part is written only if its name is free, since every try at it was thought to give the same bytes. So the old release's part stayed. But the painter's receipt had the head of the bytes that it had *tried* to write, and the tree got the hash of those.

**Fix.** Storage now says whether a write has made the part. If it has not, the receipt is dropped, and the publisher reads the head that is stored.

**Test.** `test_a_map_gets_a_proof_though_an_earlier_release_has_stored_a_part_of_it`. Its first form passed without the fix, since an update that changes nothing reads no leaf.

**Cost.** One read for each part of a proof that is written twice. Maps that 0.6.0 has already published in this way are not mended, and have to be labeled again before they can be updated.
