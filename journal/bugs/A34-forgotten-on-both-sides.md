# A34. An old disk brought back a job that both sides of a recovery had forgotten

**How it showed.** Each side has a different job under one key, and forgets it while one of its nodes is down. The sides merge, and those nodes return. One of the jobs was then back, under a new id.

**The cause.** An id has one mark, so the merge dropped the other. The job whose mark was dropped then looked like a rival that nobody had forgotten.

**The fix.** When two different marks meet, the merge also marks the ids that their jobs would get if displaced. If both are in pages, a returning job is compared with every page.

**Test.** `test_an_old_disk_brings_back_no_job_that_both_sides_of_a_recovery_forgot`. The case of two pages has no test.

**The cost.** Two more marks for such a key.
