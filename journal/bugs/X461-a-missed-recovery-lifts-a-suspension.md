# X461. A stale machine of a missed recovery lifts a suspension, and a revoked token works

**Found by** a tester who attacked the fixes of recoveries.

**How it shows.** Security; promises 12, 75, 114, and recovering.md step 4. Five nodes, no store, and the operator eve. n5 goes down. After a power cut the other four recover by themselves, since one disk is empty. n4 goes down. Eve is revoked. n1 to n3 are lost. `cluster recover` on n5 rightly says that eve is suspended, and nobody runs `user confirm`. Then n4 is started on its disk, as recovering.md says. Within seconds eve's revoked token gets 200, as an operator, and nothing tells anybody. If n4 stays down, it gets 503.

It needs n5's identity to be the greater. That is a toss of a coin after one recovery, so the test recovers twice.

**Cause.** Today's fix of O402, which lets a suspension end by itself. n4 brings the `Row::Salvaged` rows of the recovery that n5 missed, so `is_whole(era 0)` holds. `lacks_nothing` in `Table::is_suspended` (`crates/node/src/trust/users.rs`) then checks only the cluster's own ancestors. But those logs went on into an era on another branch, where eve was revoked, and only one of its four logs is back.

**Fix.** No suspension ends by itself any more. Only `user confirm` or a revocation ends it. The rows that named the imported logs are no longer written, and those that exist are ignored.

**An option that lost.** The finder proposed that every era which the table knows of must be whole. But a returning node that was no voter brings no log of its era, so the table need not know of the branch at all.

**A second hole, from a lead by reading.** A node that takes the identity of another branch takes its `doubted_recovery` too. The recovery that follows went by that branch's logs alone, and so dropped a suspension that nobody had confirmed. A recovery is now doubted if a survivor has a used disk, and has neither taken part in the last recovery nor served since. Such a node also kept saying that it had all revocations, which was true only of the branch that it had left. It now forgets that.

**What it leaves.** If all voters of a greater branch return, their etcd starts without a recovery, and its own suspensions are the ones that count. Those machines would admit the same tokens by themselves ([A19](A19-two-sides-of-a-recovery.md)).

**Tests.** `test_a_machine_of_a_missed_recovery_lifts_no_suspension` and `test_a_suspension_outlasts_the_recovery_that_a_machine_of_another_branch_sets_off`.

**Cost.** After a doubted recovery, a sound user whom only a returning machine knows waits for another `user confirm`, even with every machine back. Without a store, a machine that returns from an abandoned recovery can have all tokens suspended. Only the users are told so.
