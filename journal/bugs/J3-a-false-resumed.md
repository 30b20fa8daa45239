# J3. A false `resumed`

**How it showed.** A job was paused because its upload was lost. Whenever a node restarted, its clients heard `resumed`, and then `paused` again with
no round saved. The same false event failed `test_waiting` now and then.

**The cause.** Clients were told `resumed` when the leader gave the job runners, and the leader did so as soon as any node had no error to report.
A node keeps its errors only in memory. [Three earlier mendings](../a-pause-for-lost-input.md) each made a better guess at when a node's cause had gone, and a restart
defeats any such guess.

**The fix.** The evidence is now a saved round, and it is kept in the job's ledger. When a job loses its runners for its input, the leader commits
`Fate::paused_until`: the first round that is in no log of the shards that failed, nor of the slowest shard. Clients hear of the pause only after that commit. Until that round is
saved, the job may be tried as often as nodes are willing, but it is shown as paused, with the reason that it is being tried again. No restart and no change of leader can lose this.

**Tests.** `test_a_job_whose_upload_is_lost_does_not_resume_when_nodes_restart` in `tests/cluster/test_waiting.py` restarts each node and then all of them.
`a_job_with_a_lost_chunk_stays_paused_through_restarts` in the simulator does the same with only one tile lost.

**The cost.** Once the input is back, the job says `paused` for up to one more round while it already works, or for a few rounds if the shard that failed was ahead of the others.
The ledger, the view and a node's report each have a new field.
