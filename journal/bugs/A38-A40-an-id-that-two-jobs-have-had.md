# A38 to A40. An id that two jobs have had still misled their clients

All three were found by reading [A19's fix](A19-two-sides-of-a-recovery.md), which refuses such an id.

**A38. The first rounds of the rival were shown before the refusal.** A ledger of more than 256 KiB reaches a node in pieces, and the word that its id is contested came in the last.
Until then the node took the id for the winner's own, and gave its reports to those who were following the other job.
Now every piece carries that word. The test is `no_piece_of_a_ledger_is_shown_under_an_id_that_two_jobs_have_had`. The wrong reports were not staged on a cluster.

**A39. The displaced job's submission could not be repeated.** It was refused with "that key belongs to job ID", which named the rival. Yet a submission says exactly which of the two jobs it means.
Now it finds the displaced job, so to run the same command again follows the right job on either side.

**A40. A living job was denied once its rival was forgotten.** The old id then had only a mark, so the clients of the displaced job were told that there is no such job. The same happened if the rival had been forgotten before the merge.
Now the old id is refused with the new one for as long as a job that had it lives.

**The test** of the last two is `test_the_clients_of_two_jobs_under_one_key_each_find_their_own_again`. It also shows that an id is not refused if both sides had the same job, or only one side had any.

The page also looked up the progress of the job that is still stored under the old id by its new one, and so showed no tiles. That is mended too, and has no test.

**The cost.** A client that has forgotten its own job, and asks by that id again, gets the refusal instead of "no such job" while the rival lives.
