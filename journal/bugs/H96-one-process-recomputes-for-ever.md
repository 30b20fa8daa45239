# H96. One process never finished recomputing a result

**How it showed.** Seed 940950793, one of 1,500 fresh ones, has a single process that saves no states. Its disk could not be read for a minute after two jobs had ended.
As the segments came back one by one, the leader marked all shards as lost, and the input failed for 12 s. From then on every fetch was refused with "out of reach, or being recomputed". No wrong answer was given.

**The cause.** A replica stops taking a shard's entries once its log reaches the job's end, as the logs that returned did. When the input was back, the runners asked for those logs. A log without states cannot restore a shard, so each was discarded.
The replica counted on the next view to make it take entries again. But the shards were marked as lost already, so no view came. Every shard was recomputed to its end, and the entries of these were ignored.

**The fix.** A replica that discards such a log takes that shard's entries again at once.

**The tests.** `one_process_without_states_makes_a_lost_log_a_second_time` stages it. Without the fix that job stands still until it is rewound, which the seed's jobs never were, as none of their logs was folded.
`one_process_gives_its_results_once_its_disk_and_its_input_are_back` in the simulator's `tests/seeds.rs` replays the seed.

**The cost.** None.
