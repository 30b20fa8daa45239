# H73. A false alarm at the end of a recovery

This was a bug in [the check of the promises](../the-promise-checks.md), and not in the engine.

**How it showed.** `no_job_stands_still_in_silence` reported jobs that had no reason for a few seconds, just before `cluster recover` returned. With seed 937002 that happened in three recoveries of five.
In the last, the command ran from 522.8 to 543.4 s. The job gave its reason until the new leader's first answer, at 537.6 s. It then resumed, saved its next round at 542.7 s, and was done before the command returned.

**The cause.** A job gets 30 s from the last deed that harms or mends a machine, and a deed counted from its end. But `cluster recover` returns 1 to 10 s after the cluster works again.
In those seconds a job replays its shards or writes its map, so it does not wait and has no reason to give. After any other repair the same seconds pass.

**The fix.** A recovery counts from the first confirmed answer after the command began. Every job owes its reason until then, and its next 30 s end earlier than they did.
And a `cluster recover` that changes nothing no longer gives any job more time.

**The test.** `test_a_recovery_counts_from_its_leaders_first_answer` in `tests/cluster/test_promise_check.py` has the false alarm, a breach that still counts, and two that used to pass.

**The cost.** A job that is resumed in vain during those seconds is caught only if it is still silent 30 s after the leader's return, as after any other repair.
