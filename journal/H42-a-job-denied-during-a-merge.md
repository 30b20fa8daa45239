# H42. While two sides of a recovery meet, a confirmed job is unknown for a moment (open)

**How it showed.** In [the check of the promises](the-promise-checks.md), a minority was recovered beside a living quorum. When the cut healed, the quorum's own nodes answered 404 twice for what it had confirmed. About 2 s later the job was restored, and it ended rightly.

**The cause,** by the logs. The quorum's nodes adopt the new identity at once, and pass questions to its leader. That leader goes on confirming until it finds that one of them has more, and steps down. They should answer 503 until what they bring has been merged.

**The test.** `test_the_quorums_nodes_deny_no_job_of_theirs_while_the_sides_of_a_recovery_meet` in `tests/cluster/test_recoveries.py`. It depends on a race, and has not yet failed.
