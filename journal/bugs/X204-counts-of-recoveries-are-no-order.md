# X204: counts of recoveries do not order a revocation and a token

**Kind.** Security, and the loss of a confirmed revocation or token. Promises 75, 114 and 348. 70027bcf missed cases 1 and 3, and **caused case 2**, which passes on 34e2d569.

**Found by** a tester of the fixes.

**How it showed.** There is no store, and no two sides ever run at once.

1. All nodes die, and the cluster is recovered on n1. Eve gets a new token. n1 dies, and the cluster is recovered on n4, which has missed the first recovery. `user revoke eve` exits with 0. When the others return, she is in force again, and her token submits a job.
2. The cluster is recovered twice without n4, and Eve is revoked. Then it is recovered on n4, and she gets a new token there. When the others return, that token gets 401, though it was the last change of all. C201 rejects another design for just this.
3. C201's own steps on 34e2d569, with an upgrade before the missing machines return. The revocation is undone. Its page says that older rows count as from before any recovery, but upgrading.md does not say to revoke again.

**Repeated.** Cases 1 and 2, each 2 of 2. Each passes with one recovery fewer. Case 3 was run once.

**Cause.** `Table::from_iter` (`crates/node/src/trust/users.rs`) compares numbers of recoveries that were counted on different branches. In case 1 both are 1. In case 2 the earlier revocation has 2, and the later token 1.

**Fix.** A row names the identity, and not only its count. A token lists the revocations that had been heard of, and any other from as many recoveries or more ends it. That mends case 1.

Case 2 has no fix. The disks are the same as if the token had come first and the revocation last, on branches that never met. So the revocation stands, as a withdrawn share does, and the manual says so. Case 3 has none either, since the old rows do not say when they were made. If the branch with the token has had more recoveries, the token stands, even if it was the earlier.

**Test.** `a_revocation_ends_the_tokens_that_a_recovery_had_lost_and_no_later_ones`. Case 1 was also run again on real nodes.
