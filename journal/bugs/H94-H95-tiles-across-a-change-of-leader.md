# H94. A new leader miscounted the tiles of a round (with H95)

**How it showed.** We attacked [H77's fix](H77-a-new-leader-counts-afresh.md) in the simulator, with jobs of several tiles.

- H94: one tile was stuck, and the job had said so. When the leader died, the job was `resumed` for 25 s, although it was no further. H77's tests have only one tile, and so missed this part of that bug.
- H95: every node finished a tile each 16 s. When the leader died, this healthy job could be `paused` for 9 s, or for 20 s with tiles of 22 s. H77's fix caused that.

**The cause.** A new leader took the tiles that the living nodes had done as its starting point. So it was a step to make the dead leader's tiles again, and it was none to have finished a tile while nobody led.

**The fix.** It compares that count with the last leader's, which follows from the job's `progress`. A higher count is a step. Otherwise a standstill that has been told lasts until the job has passed the last leader's count.

**The tests.** `tiles_that_are_made_again_for_a_new_leader_do_not_end_a_standstill` and `tiles_that_are_finished_between_two_leaders_count_as_progress` in the simulator's `staged::standstills`.

**The cost.** A job that was told to stand still stays `paused` while lost tiles are made again, as it does after the death of any other node. A step between two leaders is dated to the takeover, so a standstill that begins just then is told that much later.
A restart of all nodes leaves no count, and then any finished tile is a step. [H98](H98-tiles-that-put-off-a-reason.md) extends the rule to a job that has not given a reason yet.
