# H39. When the leader's input hung, new jobs waited for over 30 s

**How it showed.** In [the check of the promises](../the-promise-checks.md), the shared models hung for the leader alone. Three new jobs and one confidence stood still for 31 to 33 s, and gave a reason. The check allows a sick minority 30 s, by promises 14 and 56.

**The cause.** Three waits add up: 15 s until the read counts as hung, 12 s until the leader steps down for it, and up to 4 s until another leads.

**The fix.** After 6 s the leader hands over to a node that reports no such trouble, which takes the lead at once. That makes about 22 s in all. Only if there is no such node does it step down as before.

**The test.** `test_a_new_job_begins_within_half_a_minute_although_the_leaders_input_hangs` in `tests/cluster/test_hangs.py`. The old sum was so near the limit that it could pass, so the test also demands that the leader did not simply step down.

**The cost.** A leader gives up the lead for input that it cannot read for 6 s, where it had 12.
