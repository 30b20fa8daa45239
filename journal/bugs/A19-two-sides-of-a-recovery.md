# A19. Both sides of a recovery confirm until they meet (open without a store)

**Found by** a tester of the cluster's authority.

**How it shows.** After `cluster recover` beside a living quorum, each side may take a different job under one key.

**Why no fix is possible.** The quorum cannot tell the cut from the death of the minority, and must go on. The minority cannot tell it from the death of the quorum, and CONTRACT.md makes `recover` the operator's word that the quorum is dead.
No message passes, so neither can learn of the other's key.

**What a living node can detect, and does.** A reader who had not written the argument checked these against the code.

| Evidence | What follows |
|---|---|
| A quorum answers within 10 s | The recovery changes nothing |
| Any node that the survivors know of has a member with a leader | It is refused |
| A node of either side hears the other | It takes the later identity at once. All nodes keep greeting those that they knew |
| The missing voters fell silent, and so may have gone on | [Tokens are suspended](a-recovery-brought-back-a-revoked-user.md) until the operator confirms them |
| The store has a later identity | The old side confirms nothing more. So a store mends this bug |

**When the sides meet,** each job keeps its id, since an id includes the identity under which it was given. A result that the other side ended differently becomes a twin.
An earlier design gave [both jobs one id](A23-two-jobs-under-one-key.md), so that a client could be shown its rival's result. A first fix retired such an id, and ids by identity then removed the case.

**Test.** `test_one_key_is_one_job_while_two_sides_of_a_recovery_are_apart` is expected to fail. With a store, `test_a_quorum_that_is_cut_off_confirms_nothing_once_the_others_are_recovered` passes.

**A later review,** by a fixer of recoveries, upholds the argument, with two corrections.

- "It takes the later identity at once" was false for a node that could not write it to its disk. That node went on leading. It now refuses every transaction while it hears the other side: `test_a_node_that_hears_of_a_recovery_and_cannot_save_it_confirms_nothing_more`.
- The sides need not run at once. Machines that a recovery has missed may be started, and even recovered, while its survivors are down. They lack its revocations, and suspend nothing if half of their own voters have their logs. Their disks are the same as after a plain power cut. To suspend whenever any machine is missing would cover a part of that, at the price of stopping all users after nearly every recovery.

**A third review,** by another fixer of recoveries, read the argument against `founding::recover` and `Peers::hear`, and upholds it. It found that the table's row on suspended tokens did not hold once the sides had met: the recovery that followed [dropped the lesser side's suspension](X461-a-missed-recovery-lifts-a-suspension.md). That is mended. It was also dropped if the greater side had a quorum, [which is mended too](C605-a-suspension-dropped-by-a-greater-branch.md). That side still admits those tokens before they meet.
