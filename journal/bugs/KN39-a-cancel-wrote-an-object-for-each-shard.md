# KN39. A cancel in round 1 wrote an object for each shard

**Who found it.** A developer who counted a large job's writes.

**How it showed.** A job of 8 terapixels that was cancelled in its first round wrote 60,000 results.

**The cause.** Every job with a saved round was archived by folding each log into a result. Round 0 counts as saved, though it has no report, and no client can fetch it.

**The fix.** A job in the store that has only round 0 is archived without results. Whoever asks for that round's outputs all the same is told that they are gone, so the request is not taken for damage.

**The test.** `a_job_that_is_cancelled_in_round_1_leaves_nothing_in_the_store` in `crates/sim/src/staged/archiving.rs`.
