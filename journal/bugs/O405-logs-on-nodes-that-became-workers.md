# O405. Logs stayed on core nodes that had come back as workers

**Found by** a tester of the operator's tools.

**How it showed.** Five of eight core nodes were started again with `--worker`. A running job made no further round, and one that had just ended could not be fetched. Its result would have been lost with those workers.

**Cause.** A worker's log counted as a copy that is there, so it was not made again. But its disk counted as absent, so it was never a source for others.

**Fix.** A worker that is up counts like a node that is leaving: it gets no copies, and those that it has are sources.

**Test.** `test_a_job_outlasts_its_replicas_becoming_workers`.

**Cost.** None.
