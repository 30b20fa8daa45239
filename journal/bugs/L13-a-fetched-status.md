# `Job.fetch()` said `converged` beside a gap above the tolerance

A tester of clients and numbers fetched a finished job in Python, and got `converged` with a gap of 0.0012. `result()` gave 0.00096.

**Cause.** It joined the job's status to the report of the round with the best labeling. The bound that proves that labeling can come later.

**Fix.** A finished job's result has its last report.

**Tests.** `test_a_fetched_result_has_the_bound_that_its_status_rests_on`.

**Cost.** None.
