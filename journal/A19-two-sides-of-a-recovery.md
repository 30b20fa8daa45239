# A19. Both sides of a recovery confirm until they meet (open)

After `cluster recover` beside a living quorum, each side may take a different job under one key. When they meet, [both jobs are kept](A23-two-jobs-under-one-key.md), but only one can keep its id. A client of the other that fetches by that id gets the rival's result.

**Why no fix is possible.** The quorum cannot tell the cut from the death of the minority, and must go on. The minority cannot tell it from the death of the quorum, and CONTRACT.md makes `recover` the operator's word that the quorum is dead.
No message passes, so neither can learn of the other's key.

**What else remains.** A merge keeps every round, but in three cases the outputs have to be recomputed, which takes the input: if the shorter side was rewound and the longer is not archived yet, if a job that loses its id has no results yet, and if its rival was forgotten.

**Test.** `test_one_key_is_one_job_while_two_sides_of_a_recovery_are_apart`, which is expected to fail.
