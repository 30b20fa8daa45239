# H98. Tiles that are made again put off the reason for a standstill (with H104, H105)

**How it showed.** In [the check of the promises](../the-promise-checks.md), with seed 717911, a partition took the leader and every copy of two shards of a job. The next leader took over 4 s later, and rewound the job 20 s after the cut.
The job was `running` without a reason until 33 s after the cut, where promise 17 allows 30 s. Meanwhile clients saw the same saved round, and a `progress` of 0.888 that fell to 0.0 with the rewind. Nothing was lost, and no answer was wrong.

**The cause.** A job gives its reason 24 s after its last step, and the leader counted work as a step that clients cannot see. We found the second and third case by reading, while we fixed the first.

- H98: a new leader began with the tiles that the living nodes had done, so it was a step to make the lost ones again. [H94's fix](H94-H95-tiles-across-a-change-of-leader.md) prevented that only once the job had given a reason.
- H104: any pause lowered the count in the same way, with no change of leader.
- H105: the other nodes took a rewind, and each round that was made again, for a step. The one that came to lead counted from there.

**The fix.** A job gets further only when it passes the most tiles that it has had in the round that clients wait for.

**The tests.** Those that name these IDs in the simulator's `staged::standstills`, and `test_tiles_that_are_made_again_do_not_put_off_the_reason_for_a_standstill` in `tests/cluster/test_hangs.py`.

**The cost.** A healthy job is shown as `paused` if its lost tiles take over 24 s to make again. After a long pause it is `resumed` only once it has passed its earlier `progress`. It computes all the while.
