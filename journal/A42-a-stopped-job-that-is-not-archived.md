# A42. A stopped job that is not archived yet can lose its result in a merge (open)

This is what remains of [A32](A32-a-longer-ledger-without-its-outputs.md).

**How it shows.** A job is cancelled at round 2, and its input changes. Before it is archived, a node that a recovery has missed brings round 4, but not all of its outputs.
The longer ledger wins, the nodes drop their logs of round 2, and round 4 cannot be recomputed. The fetch says so, and gives nothing wrong, but a confirmed result is gone.
In the simulator this happened if the node came within five seconds of the cancel, with the same submission or a new one. Archiving also waits while fewer machines are up than there are replicas.

**The cause.** Only an archived ledger gets a spare, since a spare inherits stored results, and this job still has logs.

**What was tried.** It was staged and measured, and two fixes were thought through. Neither was built, so this has had no real attempt yet.

- To give a stopped job a spare too. The node must then offer its whole ledger, and its logs must be copied to the spare's id, as those of a displaced job are. A mirror that is taking the longer ledger in pieces looks like a stopped job at each piece, and must not ask for a spare each time.
- To let the leader archive its stopped jobs before it steps down for the merge. That is less code, but delays a merge, and does not help when too few machines are up.

**Test.** `a_stopped_job_that_is_not_archived_yet_keeps_its_result_too`, which is expected to fail.
