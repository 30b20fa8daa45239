# H96. One process never finishes recomputing a result

**This bug is open.**

**How it showed.** Seed 940950793, one of 1,500 fresh ones, has a single process that saves no states. Its disk could not be read for a minute after two jobs had ended.
As the segments came back one by one, the leader marked all shards as lost, and the input failed for 12 s. From then on every fetch was refused with "out of reach, or being recomputed". No wrong answer was given.

**The cause** is not fully known. In the end every shard is marked as lost and has a runner, two or three have a whole log, and the others have none and get no further.
We suspect that the shards whose logs returned do not run again, so that their neighbours wait for borders. The seed fails in the same way without H77's fix.

**What we tried.** About forty staged cases with the same two faults all passed, so we have no fix.

**The test.** `one_process_gives_its_results_once_its_disk_and_its_input_are_back` in the simulator's `tests/seeds.rs` replays the seed, and is expected to fail.
