# R12, H7. A wrong time of day deleted results

**How it showed.** The leader's clock was a month ahead for ten seconds, or had been behind when its node started. Every job with `--forget-after 7d` was forgotten.

**The cause.** A lifetime was counted from one reading of the time of day to another.

**The fix.** The cluster has a clock of its own, in the leadership's key. Each commit advances it by the time for which the leader has been awake since the last. The leader notes its reading in a job's ledger when the job and its
publication have ended, and the lifetime counts from there. After a recovery the clock starts from the latest reading in any ledger.

**Tests.** `test_keeping`: the time of day; a lifetime goes on through restarts.

**The cost.** The wire and disk formats change, and each job has one more small commit. Time without a leader does not count, so a result may be kept longer. A lifetime now runs from the job's end and not from its last round,
so a job that was paused for a week and then cancelled is not forgotten at once.
