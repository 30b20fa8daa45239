# A71. A fetch is told for good that outputs are out of reach

**This is open.**

**How it showed.** In seed 20280245096, one of 55,000, with no recovery. Disks are lost and damaged, the input changes, and the job fails when it has to recompute a shard.
Four minutes after the last fault, a client is still told that some outputs of round 4 are out of reach and cannot be recomputed. It gets neither the outputs nor the word that they are lost. Whether any disk still has them was not examined.

**The cause** is not known. The seed fails in the same way before [A53](A53-a-cancel-in-another-mirror.md). It was found too late for an attempt at a fix.

**The test.** `a_fetch_of_outputs_that_cannot_be_recomputed_comes_to_an_end` runs that seed, and is expected to fail.
