# A19. Both sides of a recovery confirm until they meet (open)

After `cluster recover` beside a living quorum, each side may take a different job under one key. When they meet, [both jobs are kept](A23-two-jobs-under-one-key.md).

**Why no fix is possible.** The quorum cannot tell the cut from the death of the minority, and must go on. The minority cannot tell it from the death of the quorum, and CONTRACT.md makes `recover` the operator's word that the quorum is dead.
No message passes, so neither can learn of the other's key.

**What has been fixed.** One of the two jobs used to keep the id, so a client of the other that followed or fetched it was given the rival's reports and result, without a word.
Now an id that two jobs have had names neither. Every request by it is refused, and the refusal gives both new ids. The job that is still stored under the old id only goes by a new one, so nothing of it is moved or recomputed.
The cost is that its clients have to ask again too, and one more flag in a job's fate, on the wire and on disk. `test_an_id_that_two_jobs_have_had_gives_the_answers_of_neither` shows it.
Until a node has heard of the merge, it still answers for its own side's job.

**What else remains.** A merge keeps every round, but the outputs have to be recomputed, which takes the input, if the shorter side was rewound and the longer is not archived yet. That is [A100](A100-a-round-that-returns-without-its-copies.md).

**Test.** `test_one_key_is_one_job_while_two_sides_of_a_recovery_are_apart`, which is expected to fail.
