# C202: a twin stays shared after its job's withdrawal has been imported

**Kind.** Security. Promises 347 and 121, and recovering.md: "If one side shared a job and the other withdrew that, the withdrawal stands".

**Found by** a tester who recorded clients under faults.

**How it showed.** Five nodes, no store, and a job that is shared with Bob. n5 dies while it runs, and n4 after it is done. `unshare JOB bob` is confirmed, and the other three die. The cluster is recovered on n5, where the unfinished job is cancelled. n4 returns, and then the other three.

With everything imported, Bob gets 403 for the job, but 200 for the labels of its twin: the very result that was withdrawn from him. That lasts.

**Repeated.** 3 of 3. It passes if the three return before n4.

**Cause.** In `crates/protocol/src/control/leader/import.rs`, `copy` gives a twin the merged sharing ("Whoever may no longer see a job may not see its twin either") only if the twin `continues`. One that has ended returns early, and `repeat_requests` changes only the original. So a twin keeps the sharing of the first disk that brought it.

The same holds for a confirmed `forget` in the place of the `unshare` (2 of 2; promises 22, 114 and 231). The job goes, but its twin stays listed. In the other order there is no twin. `Import::forget` leaves twins alone.

**Fix.** When an import changes who may see a job, each of its twins loses those whom the offer has withdrawn. Nobody is added. An imported forgetting withdraws everybody.

The twin itself stays, for its owner to forget. To delete it was rejected: in a later recovery a stale disk can bring a job and its twin, and the next disk the tombstone of the job alone, whose owner had meant to keep the twin.

**Test.** `test_a_withdrawal_reaches_a_twin_that_a_stale_machine_has_brought`.
