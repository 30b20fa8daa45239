# N6. `converged` with worse weights than an earlier round had

**How it showed.** A job reported an objective of 0.685, rose to 0.788, and said `converged` there. Those weights had a held-out accuracy of 0.085, and round 1 had 0.394.

**The cause.** Any plateau counted as settled, and the converged round then replaced the best.

**The fix.** A job converges only within the tolerance of its least objective, not while its gradient promises more than the whole objective, and not in round 1. It returns the round of the least objective.
The exception is when that round's beliefs disagreed by more than the tolerance, so that its estimate may have been too low. The converged round is then returned.

**The test.** `test_warm_starts.py::test_learning_does_not_end_with_worse_weights_than_it_has_reported`. `tools/check.py` no longer exempts converged jobs.

**The cost.** A job that never gets back to its best ends as `stalled`. None of 100 fresh jobs on random small sets did.
