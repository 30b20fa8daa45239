# X204: counts of recoveries do not order a revocation and a token

**Kind.** Security, and the loss of a confirmed revocation or token. Promises 75, 114 and 348. 70027bcf missed cases 1 and 3, and **caused case 2**, which passes on 34e2d569.

**Found by** a tester of the fixes.

**How it showed.** There is no store, and no two sides ever run at once.

1. All nodes die, and the cluster is recovered on n1. Eve gets a new token. n1 dies, and the cluster is recovered on n4, which has missed the first recovery. `user revoke eve` exits with 0. When the others return, she is in force again, and her token submits a job.
2. The cluster is recovered twice without n4, and Eve is revoked. Then it is recovered on n4, and she gets a new token there. When the others return, that token gets 401, though it was the last change of all. C201 rejects another design for just this.
3. C201's own steps on 34e2d569, with an upgrade before the missing machines return. The revocation is undone. Its page says that older rows count as from before any recovery, but upgrading.md does not say to revoke again.

**Repeated.** Cases 1 and 2, each 2 of 2. Each passes with one recovery fewer. Case 3 was run once.

**Cause.** `Table::from_iter` (`crates/node/src/trust/users.rs`) compares numbers of recoveries that were counted on different branches. In case 1 both are 1. In case 2 the earlier revocation has 2, and the later token 1.

**A first fix** had each row name its identity, and each token list the revocations that it had heard of. That mended case 1. But a token from a branch with more recoveries still outlasted a later revocation, and `user confirm` went by a count too.

**Fix.** No count is compared any more. An identity lists those from which it descends, and a row carries a hybrid logical clock. A revocation ends every token of its name, unless it is the earlier by that clock *and* the token's identity descends from its own or had heard of it. A confirmation names the identity whose doubt it ends.

| Option | Why not |
|---|---|
| Any revocation that a token has not heard of ends it | An old revocation on the missing machines would end a token given after a plain recovery |
| Descent alone | The missing machines may go on after a recovery, and revoke later |
| Clocks alone | It would mend case 2, but one wrong clock would bring a user back |

**What it leaves.** In case 2 the revocation stands, as a withdrawn share does, and the manual says so. Case 3 has no fix, since the old rows are the same as after a plain change of token. The guide to upgrading says to revoke again.

**A user whom only the missing machines know** is shut out by adding the name and revoking it, and the refusal now says that. To let any name be revoked would let a misspelt one pass for done.

**Tests.** `test_a_revocation_outlasts_an_earlier_token_from_a_branch_with_more_recoveries`, and those in `trust/users.rs`.

**Cost.** Up to nine epochs in the identity, and new kinds of rows. A clock that is far ahead on a missing machine can end a later token.

**A later review,** by another fixer of recoveries, read what is left against `Table::from_iter`. Case 3 has no fix: `Row::Given` and `Row::Revoked` have neither an era nor a time, so to end the other token would end every token that an earlier release gave in place of a revoked one. Case 2 is a choice, and not an impossibility. Both rows have a time, but only clocks order them, and a wrong one would bring a user back. As it is, the cost is a new token.
