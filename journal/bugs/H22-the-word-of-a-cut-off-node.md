# H22. The check took a cut-off node's word that a job stood still

**How it showed.** In [the check of the promises](../the-promise-checks.md) at e40afa5, `a_minority_costs_only_time` reported a job that stood still for 30 s under `long_dead_links`. The job had ended after 8 s.

**The cause** was in the check. The job's only follower was at a node that was cut off from the leader, and that said so. Nobody asked another node, so the record held no sight of the job's progress.

**The fix** adds sights, and excuses none. Every 5 s the recorder asks each node for the status of every job that is older than that and not known to have ended.
To ignore cut-off nodes instead would have hidden a standstill in which no node has a leader.

**Why it is as strict.** `a_minority_costs_only_time` has the same rule and the same 30 s. A job is cleared only by a node that shows a later round, more progress or its end, and a real standstill is now seen even if nobody follows the job.
`no_job_stands_still_in_silence` does not count these second opinions as progress, so a cut-off node still owes its clients a reason. Where no node at all shows progress, a second opinion owes a reason like any status. Every other check judges them like any status.
A second reader found that an *older* round in a second opinion counted as news, and prescribed the cure: it now counts only if it is beyond all that was seen before.

**The tests.** `test_a_job_stands_still_unless_some_node_shows_that_it_moved`, `test_a_second_opinion_owes_a_reason_too_if_no_node_shows_progress` and `test_a_second_opinion_does_not_excuse_a_node_that_gives_no_reason` in `tests/cluster/test_promise_check.py`.

**The cost.** A few more requests in a run.
