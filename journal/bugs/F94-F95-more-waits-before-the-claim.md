# F94, F95. Two more ways to wait before the claim, and replace a later map

A tester of the fix for [F78](F78-a-command-that-waited-before-its-claim.md) found both. Each time the earlier writer replaced the later one's map, and both succeeded.

| ID | Cause | Fix |
|---|---|---|
| F94 | Python computed a lazy array, asked for a job's status or waited for its end before the engine took the call's place | `label`, `marginals`, `learn`, `fetch` and `result` take it first, and hand it to the engine |
| F95 | A command got no place in a folder that did not exist yet. If the folder was made meanwhile, its claim took a new one | It is refused |

**Tests.** Those that name these IDs in `tests/python/test_calls.py` and `crates/job/src/output/beginning.rs`.

**Cost.** `job.result(OUT)` is a writer of OUT for as long as it waits, so an earlier detached job with that OUT gives way to it. If OUT is that job's own output, the call takes its place only once the job has ended. To know that output, `Client.job()` makes one more request, for the job's status.
The exception does not cover the job's confidence, nor a `Job` that was constructed by hand. If the call waits at such a raster, the job gives way and both fail. `fetch` can still write the answer.
