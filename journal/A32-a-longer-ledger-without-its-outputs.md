# A32. A stopped job can gain rounds whose outputs no machine has (open)

**How it shows.** A job is cancelled at round 2, and its result is stored. A merge then finds that the other side of a recovery had got to round 4, but the machines with that round's outputs are gone. The job is now cancelled at round 4, and a fetch has it recomputed.
If the input has changed or is gone, that fails, and the result of round 2 cannot be fetched either. In seed 20270218891 the recovered side itself had dropped its copies of the later round.
A round that was never committed does the same if [no newer log](A29-a-round-that-was-never-committed.md) survives.

**The cause.** A job has one end and one result, and [the longer ledger wins](A22-cancelled-on-one-side.md) at once, whether or not its outputs can be had. To let the shorter win would take back confirmed rounds.

**What a fix takes.** The ledger has to keep the shorter end's summary and results until the longer one's are stored, and a fetch has to fall back on them and say which round it gives. That has not been tried yet.

**Test.** `a_stopped_job_keeps_its_result_until_the_other_sides_is_at_hand`, which is expected to fail.
