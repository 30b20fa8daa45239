# U205: a revoked operator's detached job failed at its end

**Found by** a fixer, while reading, and shown by a tester of clients and access.

**How it showed.** The job was to replace a command's map. It did all its rounds, and then had no right to.

**Cause.** The publisher asked afresh whether the job's user is an operator. So a plain user's job would also have gained that right, if the name had become an operator's.

**Fix.** The job's reservation records the role when the output is claimed. A job that was submitted without that record is judged as before. To stop a leaked token's jobs, cancel them.

**Test.** `test_a_revoked_operators_job_goes_on_to_publish`.

**Cost.** A new key in a job's description.
