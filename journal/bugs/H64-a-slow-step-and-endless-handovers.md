# H64. One slow step sent the lead round for ever

**How it showed.** One step of an output took 18 s, and meanwhile its folder did not answer the node that took it. A large sync can do that to a network mount. The lead changed every 12 s, and the map never came.

**The cause.** By [H13's fix](H13-an-output-that-hangs-for-the-leader.md), a leader hands over after 8 s if its own probe hangs and another node's does not. Only the third of that fix's rules waited longer each time.

**The fix.** A leader that has inherited an output hands it on for a probe only once it has stood still for half as long as had passed between the job's end and that standstill.

**The test.** `test_hangs.py::test_an_output_is_published_although_one_slow_step_blocks_its_folder_for_whoever_takes_it`.

**The cost.** If the storage really hangs for a second leader too, the third comes later. The job says why meanwhile.
