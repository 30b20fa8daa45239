# Z21: `forget --older-than` forgets every ended job on a cluster of an earlier release

**Kind:** loss. Promises 12, 22 and 373. **Found by** a tester of recoveries. **Caused by a fix:** yes, b5101486.

**Steps.** A cluster runs 0.4.0 (dbc47c72) or 0.3.0 (38deda38). Finish a job. With today's program, run `seamline forget --older-than 30d --cluster DIR`. It takes no fault: one user or one nightly clean-up has the new program before the nodes do.

**Expected.** Nothing is forgotten, or the command refuses and names both releases.

**Got.** Exit 0 and `forgot b6446c597ca14cff`, for a job that is a second old. The job then gives 404. It showed on the real nodes of both releases. The program from before the fix forgets nothing on the same clusters.

**Cause.** The client no longer looks at a job's age. It sends `GET /v1/jobs?older_than=N`, and forgets each of the user's ended jobs in the answer (`Filter::among`, `Remote::confirmed_jobs`). An earlier node's `list_jobs` reads no query, and lists every job.

**Likeliest fix.** Let the answer prove the age: put `age_seconds` into each listed job, filter in the client, and refuse a list that lacks the field, naming both releases. Or use a route that earlier nodes lack.

**Test.** `test_a_new_job_is_not_forgotten_as_old_through_a_node_that_ignores_the_age`. A relay that drops the query stands in for the old node.

**Fixed.** A node that has filtered says so in a header, and the client refuses a list without it.
