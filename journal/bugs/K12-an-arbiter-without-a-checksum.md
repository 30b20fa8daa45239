# K12: an arbiter without a checksum

**Found by** a tester of stores and workers.

**How it showed.** Two of three nodes were lost, and one bit of the arbiter was flipped. The recovery succeeded, and a finished job's bound was then below its score.

**Cause.** The arbiter, with the latest chunks of the backup inside it, was only decoded. Packs, pages, drafts, results, uploads and stored chunks all had a checksum.

**Fix.** The object now begins with the name of its format and a hash of the rest. The first format, the bare content, still opens, and no flipped bit makes the second look like it. `cluster recover` had also taken an arbiter that it could not decode for a missing one. It now stops before it changes anything.

**Test.** `test_no_recovery_begins_from_a_garbled_arbiter` in `tests/cluster/test_faults_of_the_store.py`. A test in `job/attestation.rs` flips every bit.

**Cost.** A new format, and one hash for each attestation. A leader that reads a damaged arbiter confirms nothing until that has been deleted, as its message asks.
