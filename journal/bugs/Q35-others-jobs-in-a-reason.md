# Q35: others' jobs in a reason

**Open. Found by** a reader of the promises, in the page on security.

A job that waits for disk names the three largest ended jobs and their owners, whoever they are (`worth_forgetting` in the scheduler).

No fix has been tried. The reason should name only the jobs of its own user, and an operator needs another place to learn of the rest.

`test_the_reason_why_a_job_waits_names_nobody_elses` is expected to fail.
