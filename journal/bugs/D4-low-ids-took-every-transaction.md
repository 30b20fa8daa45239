# D4, C2. Jobs with low ids took every transaction

**Who found it.** A reviewer of the core's design. A tester who recorded clients under faults found it too.

**How it showed.** With etcd 20 ms away, 16 small jobs shut out the other jobs, and every submission, cancellation and revocation.

**The cause.** Each transaction was filled from the lowest id on. And a request that named no job waited for the drafts of all.

**The fix.** Jobs stand in line, and go to the back when a part of theirs is committed. In every other transaction, those with more than further rounds go first. No answer waits for mere rounds, and a request about users waits for no job. Replicas fold their logs in turns too.

**The test.** `every_busy_job_advances_and_any_can_be_cancelled`, in the simulator, whose etcd can now be far away.

**The cost.** A status may show a round that is one transaction older than before.
