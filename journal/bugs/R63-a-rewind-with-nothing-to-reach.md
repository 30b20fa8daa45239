# R63. A rewind with no round to reach dropped the only logs at once

**How it showed.** In the work on [R62](R62-a-hole-on-a-full-disk.md). A recovery missed the only node with a finished job, whose input was gone. The node returned with a full disk, unable to read the segment with round 0 of the job's ledger.
When that segment could be read again, the job was done and had no result.

**The cause.** The logs were folded beyond the empty ledger, so the job was rewound. A rewound run replaces the one before it once it has reached the saved rounds, and there were none.
So the old logs were dropped a few milliseconds before the new run failed for its input.

**The fix.** Such a run counts as caught up only once every shard has its first round on some disk.

**The test.** `the_result_of_an_early_round_takes_no_longer_log_with_it`, in the simulator, with its third segment.

**The cost.** None. Round 0 could not have been saved any sooner.
