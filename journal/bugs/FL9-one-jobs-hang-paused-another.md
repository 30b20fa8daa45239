# FL9. One job's hung input paused another job whose input was slow

**Who found it.** A tester of large fleets.

**How it showed.** One job's chunks never answered. A second job, whose chunks took 6 s, paused with "the input does not answer", though it runs without a pause when it is alone.

**The cause.** While any call on a node had stalled, and for 30 s afterwards, the patience of all its jobs fell from 15 s to 4 s. That dated from when a hung mount took a node's threads job by job.

**The fix.** The shorter limit is deleted. Each job has its own patience, which only grows. Since [H43](H43-a-worker-that-keeps-its-work.md) a blocked task leaves its thread to other jobs, so they all meet a hung mount side by side.

We considered keeping the short limit for jobs whose reads have been prompt so far. But a job's first reads are of small headers, so the second job here would have been called prompt.

**The test.** `test_slow_inputs.py`. The tests of hung mounts pass unchanged.

**What it cost.** A node with memory for only one task finds a hung mount job by job, at 15 s each in place of 4.
