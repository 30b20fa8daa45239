# A53. A round that was never committed lengthened a job whose cancel only other nodes remembered

This is what remained of [A29](A29-a-round-that-was-never-committed.md) and [A52](A52-a-round-that-only-the-last-log-has.md).

**How it showed.** Etcd's leader logs round 3 and dies. The others cancel the job at round 2, and then lose their logs of etcd, but not their mirrors. After the recovery the job was cancelled at round 3.

**The cause.** A node judged its log by its own mirror and by the other survivors' logs, and then added it to its mirror. Here neither knew of the cancel. The leader took the longer ledger for that of another side of a recovery.

**The fix.** The leader judges, since only it hears every mirror.

- A cancel or a failure says in which etcd it was committed, and after how many rounds (`Fate::stop`). A stop that a node finds in the log of that same etcd may never have been committed, so it loses that note.
- A node no longer adds to its mirror a stop that only its log has, nor such rounds of a job that the log has as not stopped. It *holds them back* in memory, and reports their versions beside those of its mirror. The log stays on disk until the merge is over, as before, and is read again at each start.
- The leader first drafts all that the mirrors have, and only then asks for what is held back. It leaves out a ledger from the log of the etcd that has stopped the job, unless some mirror has the job further than that stop.

This takes the place of A52's rule. It also covers a node that the recovery has missed, and one whose mirror lacks the job.

**The tests.** In the simulator, `a_round_that_was_never_committed_does_not_lengthen_a_job_that_other_mirrors_have_as_cancelled` has the log on a survivor and on a latecomer.
`a_cancel_that_was_never_committed_takes_no_round_out_of_another_log` is the opposite case, in which the rounds must count. No test with real nodes has either.
The simulator now keeps a node's old logs until the merge is over and reads them at each start, as the real driver does. Until now it gave each log once and dropped it.

**Its limit.** If every disk that has the cancel returns only after the recovery, the round has been confirmed by then, and stays. That is [A19](A19-two-sides-of-a-recovery.md).
It also missed a log that has a cancel beside the round, which is [A78](A78-a-round-and-a-cancel-in-one-transaction.md).

**The cost.** New fields in a ledger's fate and version, in reports and in news, which changes the formats on disk and on the wire. A recovery takes one more exchange of messages if a log is ahead of every mirror.
If etcd itself went back in time and ran on past a cancel, rounds of that job which only a log has are left out, as with A52.
