# H39. When the leader's input hangs, new jobs wait for over 30 s (open)

**How it showed.** In [the check of the promises](the-promise-checks.md), the shared models hung for the leader alone. Three new jobs and one confidence stood still for 31 to 33 s, and gave a reason. The check allows a sick minority 30 s, by promises 14 and 56.

**The cause.** Three waits add up: 15 s until the read counts as hung, 12 s until the leader steps down for it, and up to 4 s until another leads.

**The test.** `test_a_new_job_begins_within_half_a_minute_although_the_leaders_input_hangs` in `tests/cluster/test_hangs.py`. It may pass, since the sum is so near the limit, and it did in the one run that was made.
