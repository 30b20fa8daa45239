# H42. While two sides of a recovery met, a confirmed job was unknown for a moment

**How it showed.** In [the check of the promises](../the-promise-checks.md), a minority was recovered beside a living quorum. When the cut healed, the quorum's own nodes answered 404 twice for what it had confirmed. The job was restored a moment later, and ended rightly.

**The cause.** The quorum's nodes adopt the new identity, and pass questions to its leader. That leader learns from a node's first report that it lacks something, and steps down. A question could be answered before that report had been taken in.

**The fix.** Until a leader of the new identity has checked a node's mirror, the node passes on none of its answers but "not now". It asks again once it has been checked, and answers 503 if that takes too long.
This holds for every request, so for lists, keys and the users too.

**The tests.** `a_node_that_a_recovery_has_missed_passes_on_no_denial_until_the_leader_has_checked_it` in `crates/protocol/src/gateway/front.rs` stages the race.
`test_the_quorums_nodes_deny_no_job_of_theirs_while_the_sides_of_a_recovery_meet` in `tests/cluster/test_recoveries.py` leaves it to chance.

**The cost.** A node's first answers after a recovery can take one more exchange with the leader. A node that has never heard of the job cannot know that a merge is due, which is A19.
