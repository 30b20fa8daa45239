# A paused job held up a drain

**Found by** a tester of the operator's tools.

**How it showed.** `drain` waited for as long as a job was paused.

**Cause.** A copy that is ahead of the saved rounds was dropped only once the replicas had overtaken it. Those of a paused job never do.

**Fix.** A node that leaves may drop such a copy of a job that does not run, on the terms that a full disk has: every replica has the saved rounds and has been read, and no further round is being committed or recovered.

**Test.** `a_node_whose_copies_are_ahead_of_a_paused_job_can_leave`, in the simulator. It passes without the fix too, as did every other staging that was tried. Only the tester's own case shows the bug, in two runs of four.

**Cost.** The unsaved rounds of that copy may be computed again.
