# SM3. One thin link or one stuck thread held up a whole fleet

**Who found it.** A tester of the main job on 128 nodes of separate machines, and a tester of fleets, for whom it was the second half of [FL8](FL8-an-answer-that-trickles.md).

**How it showed.** One machine's link had 100 Mbit/s. All others were done with round 1 after 165 s, and the round was saved after 239. With 500 kB/s on one of eight nodes, a job stood in round 0 for over 80 s.

**The cause.** A shard that was begun never moved, and a tile in hand is never lent. A node whose threads all wait for input cannot seal its other shards either, not even those of round 0.

**The fix.** A node also reports the begun shards for which the round waits, with what another node would have to do again. They move once most nodes have waited longer than that would take. See [one loop for balance](../one-loop-for-balance.md).

**The tests.** In the simulator, `neither_a_thin_link_nor_a_stuck_thread_holds_up_a_fleet` and `drawn_fleets_stay_in_balance`. Before, their stuck thread held the job until the trial was given up after 300 s. A thin link alone passed the first test before too, since the simulated one delays only input, and not the loans. The run on real machines was not repeated.

**What it costs.** A tile that is 4 s later than expected, because it is dear, may be begun a second time on another node. The node that lost it is handed nothing for a minute.

**A second bug had the same cure.** A job that was planned as brief had no hand-over, even if it lost its fleet or took far longer. A capped one, which lends nothing, then stayed on its first nodes: 323 s, where `a_job_that_was_planned_as_brief_is_handed_to_newcomers` now demands 130. A review of the design had suspected it.
