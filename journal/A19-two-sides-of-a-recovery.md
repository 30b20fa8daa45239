# A19. Both sides of a recovery confirm until they meet (open)

After `cluster recover` beside a living quorum, each side may take a different job under one key. When they meet, one of the two is dropped. All else [is merged](A5-A6-A7-nobody-is-left-out.md).

**Why no fix is possible.** The quorum cannot tell the cut from the death of the minority, and must go on. The minority cannot tell it from the death of the quorum, and CONTRACT.md makes `recover` the operator's word that the quorum is dead.
No message passes, so neither can learn of the other's key.

**Test.** `test_one_key_is_one_job_while_two_sides_of_a_recovery_are_apart`, which is expected to fail.
