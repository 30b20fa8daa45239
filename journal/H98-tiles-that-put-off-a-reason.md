# H98. Tiles that are made again can put off the reason for a standstill (open)

**How it showed.** In [the check of the promises](the-promise-checks.md), with seed 717911, a partition took the leader and every copy of two shards of a job. The next leader took over 4 s later, and rewound the job 20 s after the cut.
The job was `running` without a reason until 33 s after the cut, where promise 17 allows 30 s. Meanwhile clients saw the same saved round, and a `progress` of 0.888 that fell to 0.0 with the rewind. Nothing was lost, and no answer was wrong.

**The likely cause.** `Job::note_standstill` starts its 24 s afresh whenever `tiles_done > most_done`, which counts tiles of the unfinished round. A new leader starts `most_done` at what the living nodes have done.
So it is a step to make the lost tiles again, although the `progress` that clients see does not rise. [H94's fix](H94-H95-tiles-across-a-change-of-leader.md) prevents that only once the job has given a reason.
This comes from reading the code. The test's times agree with it, but the logs do not record the counts, and no fix has been tried.

**A fix to try.** Count tiles as a step only when they raise the job's `progress`. In `Job::inherit_standstill`, that means to start from the last leader's count whether or not a reason has been given.
A healthy job with slow tiles may then be shown as `paused` while lost tiles are made again, so check the change against H95's test.

**The test.** `test_tiles_that_are_made_again_do_not_put_off_the_reason_for_a_standstill` in `tests/cluster/test_hangs.py` stages a simpler case, with no partition and no rewind. One tile spins, and the leader is killed about 18 s into the standstill.
We saw it show the bug in seven runs of ten: the job had no reason after 35 s without progress. In three more runs without that limit, the reason came after 43 to 44 s, which is about 24 s after the takeover.
The other three of the ten passed. In the one that we looked at, the change of leader had let `progress` rise, which is a true step. So the test is expected to fail, but may pass.
