# C201: a revocation after a recovery is undone when the missing machines return

**Kind.** Security, and the loss of a confirmed revocation. Promises 114 (no revocation of either side of a recovery is lost), 75 and 348.

**Found by** a tester who recorded clients under faults.

**How it showed.** Five nodes, no store. While two are down, Eve gets a new token (`user revoke`, `user add`). The other three die, and the operator recovers the cluster on the two. He then runs `user revoke eve`, which exits with 0, and `user list` shows her as revoked. When the three machines are started again, `user list` shows her in force, and her token submits a job. Nothing tells the operator.

This is not W4, A19 or Q21. The revocation was the last change of all, the recovered cluster confirmed it, and no two sides ever ran at once. The harm begins when the machines return, and lasts. recovering.md tells the operator to "revoke again" at just this point.

**Repeated.** 2 of 2. It passes if the survivors had seen the second token.

**Cause.** `Table::revoke` (`crates/node/src/trust/users.rs`) writes one `Row::Revoked` for each token that it knows. The import adds the `Row::Given` of the token that the recovery had lost, and no row covers it. `SharingChange::withdrawn` guards against the same thing for shares: "a share that a recovery has lost may yet return".

**Fix.** Each row records how many recoveries the cluster had had. A revocation also ends every token of its name from an earlier epoch, and is written even if the name has no token in force. Older rows count as from before any recovery.

**A design that fails.** A token could list the revocations that it has seen, and be void beside any other. That needs no count, but an old revocation that returns would then end a token that was given after the recovery.

**Tests.** `test_a_revocation_after_a_recovery_outlasts_the_return_of_the_missing_machines`, and `a_revocation_ends_the_tokens_that_a_recovery_had_lost_and_no_later_ones`.
