# G4: a name taken for the start of an id

**Found by** a tester of access and load.

**How it showed.** An operator ran `forget 2026` twice. The first took the job of that name, and the second a colleague's result whose id began with 2026.

**Cause.** Four digits of an id were enough to end a job, and the caller's own job hid the other match, so the first command showed no conflict. The caller's own other jobs were as much at risk.

**Fix.** `forget`, `cancel`, `share` and `unshare` have a lookup of their own, which Python's `Job` uses too. It needs eight digits, and hides no job that the word could end: such a word is refused the first time.

Whole ids only would have removed the case altogether. But the page shows eight digits, and the manual offers a start of an id. What is left is a name of eight hexadecimal digits, whose job went in some other way, and which equals the start of another id: one chance in 430,000 on a cluster that keeps its 10,000 jobs.

**Tests.** `test_a_repeated_forget_of_a_name_never_passes_on_to_an_id`, `test_python_ends_no_job_that_it_has_found_by_a_few_digits`.

**Cost.** A script that ends a job by four to seven digits must give eight. `Client.job` lists the jobs once more.
