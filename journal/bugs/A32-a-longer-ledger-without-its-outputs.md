# A32. A stopped job gained rounds whose outputs no machine had, and lost its result

**How it showed.** A job is cancelled at round 2, and its result is stored. A merge then finds that the other side of a recovery had got to round 4, but the machines with that round's outputs are gone. The job is now cancelled at round 4, and a fetch has it recomputed.
If the input has changed or is gone, that fails, and the result of round 2 cannot be fetched either. In seed 20270218891 the recovered side itself had dropped its copies of the later round.
A round that was never committed does the same if [no newer log](A29-a-round-that-was-never-committed.md) survives.

**The cause.** A job has one end and one result, and [the longer ledger wins](A22-cancelled-on-one-side.md) at once, whether or not its outputs can be had. To let the shorter win would take back confirmed rounds.

**The fix.** The longer ledger still wins, but an archived job whose results give way gets a *spare*: the same ledger under a derived id, which is not listed and publishes nothing. That includes the loser of two equal submissions.
A node sets results that have become too short aside, and gives them the spare's id. From there on they are repaired and handed over as any job's are.
The leader forgets the spare once the job's own results are all stored, or the job is forgotten. Until then a fetch that cannot be met says "its result as of round 2 can be fetched as job ID". It never gives the earlier round unasked.

**Tests.** `a_stopped_job_keeps_its_result_until_the_other_sides_is_at_hand` has the same and a new submission, with either side first, and a power cut. It takes the place of the test that was expected to fail, which looked for the outputs of round 4, though no machine had them.
`test_a_fetch_that_cannot_be_met_names_the_result_that_the_other_side_had_stored` compares the labels, with real nodes.

**Its limit.** At first a job that was not archived yet got no spare. That was [A42](A42-a-stopped-job-that-is-not-archived.md).

**The cost.** The disk of a second result while the spare lasts, and the mark of one more forgotten job. A node that returns with only a shorter end costs a change of leader.
