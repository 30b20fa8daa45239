# PB6. A second publisher sealed another index than the stored one

**Who found it.** A tester of outputs and updates.

**How it showed.** A detached job's publisher was killed after it had stored the proof's index, and the pins were saved again. Another node finished the job, and every update of that map was refused for a damaged proof.

**The cause.** The index has the versions of the input, which each publisher finds anew. A part that is there is never written again, yet the second publisher sealed its own bytes.

**The fix.** A publisher reads the index's hash back, and seals what is stored. Either index is right for the job.

**Test.** `test_a_map_keeps_its_proof_when_another_node_finishes_it`.

**The cost.** A listing and one small read for each map.
