# C601: a user's job waited behind all of that user's dry runs

**Found by** a tester of faults, after a test of 400 dry runs had taken 20 minutes.

**How it showed.** A tiny job took 57 s when it was sent 8 s into a burst of 400 dry runs of a huge mosaic, and 249 s when it was sent 45 s into a burst of 100. Other users did not wait.

**The cause.** Since Q30, such a dry run solves a sample for about 3 s. Samples and submissions shared one queue, which had no limit on the wait.

**The options.**

| Option | Why not |
|---|---|
| Limit the wait in the shared queue | The submission would get the 503 too |
| Give dry runs one of the user's two turns | The dry runs of four users would still fill the node's four turns, and one long dry run would stop its user's others |
| Queue only the samples apart | A dry run also opens its input, which can hang, and holds a turn at the leader that large submissions need |

**The fix.** The queues between a request's input and the leader form a `Lane`, and dry runs have a lane of their own. A user's third dry run waits for at most 10 s to begin, and the 65th is refused at once, so a burst takes few of the user's 512 requests.
A client asks for an estimate before it uploads a model. That is a step of a submission, so the client declares it in a header, which nodes of an earlier release ignore.

**The tests** are `test_a_users_job_does_not_wait_for_her_dry_runs` and `a_burst_of_dry_runs_is_cut_short_and_leaves_the_users_other_turns_free`.

**The cost.** A node may now open eight inputs at once, where it opened four.
