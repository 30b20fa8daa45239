# KN46. Progress counted tiles without data

**Who found it.** A developer who ran the main job on a thousand cores.

**How it showed.** The time left was 6 minutes for a job of over 70.

**The cause.** The time left follows from the progress, and that counted a tile without data like any other. Such tiles take no time.

**The fix.** A tile with data counts 64 times as much, by the sample that the submission has for dealing the shards.

**The test.** `progress_counts_the_tiles_with_data` in `crates/sim/src/staged/standstills.rs`.
