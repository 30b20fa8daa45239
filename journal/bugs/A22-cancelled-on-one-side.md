# A22. A job that one side of a recovery cancelled lost the other side's rounds

**How it showed.** After `cluster recover` beside a living quorum, the recovered side cancelled a job at round 17, while the quorum went on to round 344. After the merge every node said "cancelled at round 17", and gave that round's result.

**The cause.** An ended job is soon archived, and an archived ledger's rounds were final. Results also did not say after which round they were made, so those of round 17 would have passed for those of round 344.

**The fix.** The longer ledger wins, and a summary counts only while no round lies beyond it. An archived ledger takes the longer one's rounds from round 0, beside its summary, so it is never shorter on the way.
A node reports after how many rounds it made its results. The leader ignores those that are too short, and the node drops them once it has the longer ledger. If a merge has moved a job's end, all nodes show their copies again.

| One side | The other | The merge |
|---|---|---|
| Cancelled, or failed | Running or paused, or stopped too | Stopped, at the later round of the two. A cancel counts before a failure |
| Cancelled, or failed | Done | Done. If it was cancelled, an output that is not in place yet is abandoned, and the result can still be fetched |
| Publishing, or abandoned | Published | Published |
| Rewound | Archived at a later round | That side's results count, and nothing is recomputed |
| Forgotten | Anything | Forgotten |
| Another submission under its key | | See [A23](A23-two-jobs-under-one-key.md) |
| A user's token revoked | That token in force, or given again | Revoked. If each side gave the name a token, both hold, and the list shows the stronger role |

**Tests.** `test_a_job_that_one_side_of_a_recovery_cancels_keeps_the_rounds_of_the_other`, with either side cancelling first, and with the input removed. `a_merge_takes_back_no_round_and_no_end_in_any_order` goes through all pairs and triples of 33 states.
It takes the place of `a_round_beyond_the_end_of_an_archived_job_adds_nothing`, which demanded the bug. What that test guarded against, a merge that never ends, the new one checks for every pair.

**The cost.** The formats of headers, fates, versions and reports have changed. The fix let a round that was never committed lengthen an archived job, which is [A29](A29-a-round-that-was-never-committed.md). If the longer side's outputs are gone, see [A32](A32-a-longer-ledger-without-its-outputs.md).
