# CK1. An import cancelled a job that had committed its outputs

**Found by** a tester who traced the breaches in a run of the project's own promise check. CK5 was found with it.

**How it showed.** Without a store, a job was cancelled while `publishing`, before it had begun to write. The cluster was then recovered from a node that had missed the cancel, and that side committed the outputs. When the others returned, the job ended as `cancelled`, and the next `seamline versions` put its files in place (CK1). If the recovered side had finished first, the job was `done`, and nothing showed the confirmed cancel (CK5).

**Cause.** A publication that has not begun is abandoned at once, without a word in the output's log. An import merged publications by rank, and so let that end overrule one that had begun. And two jobs counted as having the same end if their rounds were the same.

**Fix.** A job's state now records whether the output's log has ended its publication (`is_withdrawn`). In a merge, an end without that is only a request if either side has begun: a publisher then withdraws the claim, or finds the commit. If the other side's publication has ended, and ours has not ended in the same way, that side gets a twin, which shows the end as its own state.

The finder proposed to take every imported `Abandoned` as a request. But survivors of one history hold earlier and later states of the same publication. A job whose cancel the log had long recorded would then have gone back to `publishing` after an ordinary recovery, for as long as its storage was away.

**Test.** `only_the_log_ends_a_publication_that_has_begun_and_another_end_gets_a_twin` has ten pairs of sides, and offers each twice.

**Cost.** A stored field. A twin can be needless, if our side later ends in the same way. Without a store, a side that has missed a cancel can still publish, which is the limit A19.
