# M8. A region graph's score fell

**How it showed.** A lattice reported the scores 57, 233, 95 and 1032, and its last round was not its result.

**The cause.** A round reported its own labeling, and not the best so far.

**The fix.** It reports the best, as a grid does. `tools/check.py` now demands of every job that scores never fall, and that the result is the last labeling reported.

**The tests.** `test_graph_truth.py`: the score never falls; and every test that runs a job.

**The cost.** None.
