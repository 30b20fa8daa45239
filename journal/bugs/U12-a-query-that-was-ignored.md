# U12: a query that was ignored

**Found by** a tester of the clients.

**How it showed.** `GET /v1/jobs?state=done` listed every job. By the same cause, `DELETE /v1/jobs/JOB?dry_run=true` would forget the job.

**Cause.** Only routes that have a query parsed it, and two of those took unknown keys. So did a rectangle in a body.

**Fix.** One layer refuses a query on every route whose description has none, so a new route cannot be forgotten. The other three deny unknown keys.

**Test.** `test_every_route_refuses_a_key_that_it_does_not_know`. **Cost.** A client that adds keys of its own must drop them.
