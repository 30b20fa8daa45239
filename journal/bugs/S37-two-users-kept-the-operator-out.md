# S37. Two users could keep the operator from revoking them

**How it showed.** Two users held 512 stalled requests each. The node then answered everybody else with 503, and so the operator's revocation too.

**Cause.** One user may take half of a node's requests, so two could take all.

**Fix.** Once all are taken, each user who has less than half may have four more. So anybody can still ask for a status or cancel a job, and a revocation ends the requests of its token.

Two users could still hold the memory for large answers, or the threads for slow checks. That is [S48](S48-two-users-held-up-the-others.md).

**Test.** `users_who_have_all_requests_keep_nobody_else_out` in `crates/node/src/quota/mod.rs`.

**Cost.** None.
