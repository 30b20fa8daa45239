# N29. `converged` while a job only recovered from a bad step

**How it showed.** A job said `converged` at an objective of 0.69, though it reaches 0.58 if it goes on. A warm start ended at 0.270, where the fresh one had 0.242.

**The cause.** A bad step raised the objective, and it took some rounds to get back. Those rounds had gained nothing, which counted as settled.

**The fix.** The weights have not settled if one of the last 6 rounds was higher by five times the tolerance. Looking back over two lags instead kept 8 of 204 small, noisy jobs from converging at all.

**The test.** `test_warm_starts.py::test_recovering_from_a_bad_step_is_not_convergence`.

**The cost.** 6 of 91 such jobs took more rounds, and all still converged. The golden answers have not changed, and the job behind the README's table takes no such step.
