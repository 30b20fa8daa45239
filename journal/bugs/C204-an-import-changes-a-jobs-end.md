# C204: an import turns a job that has failed into one that is done

**Kind.** Other, of little weight. Promises 26, 113 and K-16, and recovering.md: "no job's end changes". No map is wrong or lost.

**Found by** a tester who recorded clients under faults.

**How it showed.** Four nodes, no store. n4 dies while a job with an `output` runs. The job publishes and is done. With nothing writing, `.seamline` is removed, as outputs.md allows, and a command writes a later map. The other three nodes die, and the cluster is recovered on n4.

The job runs again, and ends as `failed`: "a command has published there since the job was submitted". W4 allows that much. But when the three machines return, the same id becomes `done`. No two sides ran at once, so it is not A19.

**Repeated.** 2 of 2. It passes if `.seamline` stays, with 0 to 25 later maps.

**Cause.** `Import::repeat_requests` (`crates/protocol/src/control/leader/import.rs`) calls `Publication::merge` though the publication has ended here, and `Published` outranks `Abandoned`. By reading, any other cause of `failed` or `cancelled` during the publication on the recovered side would do too.

**Fix.** An import leaves a publication that has ended as it is, as it does any other end.

**Test.** `test_a_jobs_end_does_not_change_at_an_import`.
