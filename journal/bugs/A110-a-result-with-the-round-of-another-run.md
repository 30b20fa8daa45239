# A110. The simulator gave a result the round of another run

**How it showed.** In seed 16620006610 at 55253636, one of 34,000: "n19 deletes 000000000002-….log, and has not saved Holding { shard: 1, through: 37, has_result: true } again". It looked as if the importer had lost a result.

**The cause.** The check was wrong. The job ended in round 36, so it has no result of round 37. `audit` made one line for each shard of all that a file holds: the furthest round of any run, and whether any run has a result.
This job had been rewound. The file still had a log that had got one round ahead of the job's end, beside the result of round 36. The check then looked for a result of round 37 on the new disk.
The importer had written the one of round 36, and synced it, before it deleted the file.

**The fix.** `audit` now names each result by itself, with its own round, and each run's log by itself. The importer is unchanged, and the seed passes with every result looked for under its true round.
That is stricter than before: of two results of one shard in one file, only one used to be checked.

**The test.** `a_result_has_its_own_round_whatever_another_run_has_left_beside_it`, in `crates/protocol/src/log/audit.rs`, stages that file.

**The cost.** None.
