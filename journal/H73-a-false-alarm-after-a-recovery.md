# H73. A false alarm at the end of a recovery

This was a bug in [the check of the promises](the-promise-checks.md), and not in the engine.

**How it showed.** In three runs, `no_job_stands_still_in_silence` reported a job that was `publishing` without a reason for a few seconds, just before `cluster recover` returned.

**The cause.** A job gets 30 s from the last deed that harms or mends a machine, and a deed counted from its end. But `cluster recover` returns some seconds after the cluster works again.
In those seconds the new leader writes the job's map, so the job does not wait and has no reason to give. A map shows no progress until it is in place, so the check took the job for stuck.

**The fix.** For a job that is `publishing` during a recovery, the recovery counts from the new leader's first answer. That job still owes its reason until then, and its next 30 s end earlier than they did.
All other jobs are held to the old rule. And a `cluster recover` that changes nothing no longer gives any job more time.

**The test.** `test_a_map_that_is_being_written_again_owes_no_reason_while_recover_returns` in `tests/cluster/test_promise_check.py` has the false alarm, two breaches that still count, and two that used to pass.

**The cost.** None.
