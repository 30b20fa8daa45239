# A22. A job that one side of a recovery cancelled can lose the other side's rounds (open)

**How it showed.** After `cluster recover` beside a living quorum, the recovered side cancelled a job at round 17, while the quorum went on to round 344. After the merge every node said "cancelled at round 17", and gave that round's result.
By reading, the same happens if the other side has finished the job.

**The cause.** An ended job is soon archived, and an archived ledger's rounds are final.

**What a fix needs.** Of two ledgers the longer would have to win, archived or not. But the name of a fate, on disk and in a version, does not say how many rounds its summary has, and a node drops the results of rounds beyond the end.
It was found too late to change both. Nothing is wrong in the result that is kept, and the same job under a new key gives the lost rounds again.

**Test.** `test_a_job_that_one_side_of_a_recovery_cancels_keeps_the_rounds_of_the_other`, which is expected to fail.
