# N43. Fetched weights never said that they had converged

**How it showed.** After [N40](N40-a-little-more-training-every-night.md), `fetch` of a converged job wrote `"converged": false`, where the job's own output had `true`. So the file was not one machine's, bit for bit, and the tutorial's `cmp` failed.
A nightly run that fetched its weights would also have gone on training them every night.

**The cause.** The key is taken from the report that the result belongs to. For `fetch` that is a round's event, which has no status. The tests that compared fetched weights had jobs that never converge.

**The fix.** `fetch` takes the status of a learning job from its ending, if it has ended.

**The test.** `cluster/test_learning_faults.py::test_fetched_weights_are_those_that_the_job_would_have_written`.

**The cost.** None.
