# A18. A majority of voters goes back in time together (open without a store)

**Found by** a tester of the cluster's authority.

**How it shows.** A majority of the voters of some earlier time return on copies from that time, and the others have been down since, or [had not yet received the last commits](A106-a-fault-beyond-the-limit.md). The cluster resumes without those commits.

**Cause.** No disk that is up has them, and a power cut at that time could have left the same logs. After a power cut the cluster must resume.

**What a living node can detect, and does.** A reader who had not written the argument checked these against the code.

| Evidence | Who acts on it |
|---|---|
| A voter has a longer log | The cold start, which waits for every voter |
| A node knows a later list of members | The survey, which then starts no member |
| A node's mirror has a later watermark | The election and the leader, which halt etcd |
| The user's own etcd was restored, or its keys were changed | The mark in `etcd::restore`, and [the digest](O12-single-keys-of-etcd.md) |
| The store has seen a later commit | The arbiter, before anything is shown. So a store mends this bug |

**Why no fix is possible for the rest.** Only knowledge from outside those disks tells the two cases apart. To wait for the nodes that do not vote would let one dead machine block every start, and they can be restored too.
A file's inode or time of birth would show a restore by `cp`, but not one from a volume's snapshot, and would also stop a cluster whose folders were merely moved. Neither brings the commit back, which is on no disk any more.

**Test.** `test_a_majority_that_has_gone_back_while_the_other_voter_was_down_undoes_no_commit` is expected to fail. With a store, `test_a_majority_on_old_disks_is_halted_though_no_node_knows_better` passes.

**A later review,** by a fixer of recoveries, upholds the argument. It found one thing that a living node knew and did not use. Once etcd had been halted for going backwards, the recovery still took half of the voters' logs for proof that no revocation was lost. It [no longer does](O401-empty-nodes-vouched-for-revocations.md).

**A third review,** by another fixer of recoveries, read the argument against `Duties::cold_start`, `Duties::lead` and the node's folder, and upholds it. The newer notes (`served`, `nodes`, and an identity's ancestors) are in the folder that is restored, so they go back with the logs and tell nothing.
