# OP10. An unfinished job never moved into a store that was added

**Found by** a tester of the operator's tools.

**How it showed.** A job ran without a store. The nodes were restarted with `--store`, and the job saved further rounds. When all disks and its input were lost, the recovery succeeded, and the rounds were gone. Jobs that an upgrade had paused were lost even with their input.

**Cause.** A plan's store was fixed at the submission, and only archived results ever moved.

**Fix.** With a store, a job on the disks saves no further round until it has moved. The holders of its logs copy them into the folder of its *next* run (`log::mover`), and the leader writes that run's index (`leader::store::moves`). When the index has every shard up to the saved round, and their digests add up to the ledger's, one commit makes that run the job's and names the store. Nodes already know how to drop a run and begin another, so no runner or replica has a new case. The disks keep the old run until that commit.

| Other ways | Why not |
|---|---|
| Rewind the job into the store | It needs the input and the job's engine, and repeats all the work. The paused jobs of an earlier release would have been lost |
| Move the logs under the same run | Every runner, outbox and replica holds the plan, and each would have had to notice the change by itself, at its own time |
| Only name such jobs in `jobs` | A warning is no fix for a loss |

The first version of this crashed the leader in two of about twenty runs. A look at the job's replicas had become due just before its move, and took the store's copy for a node's. That look now checks where the job is.

**Tests.** `tests/cluster/test_added_stores.py` has a running job, and a job of 0.5.0 that no node can run. In the simulator, `a_running_job_moves_into_a_store_that_is_added_whenever_the_leader_dies`.

**Cost.** The job stands still while its logs are copied, one portion of 2 MiB at a time on each holder. A learning job's decisions belong to the old run, so it computes its rounds again after the move. If a job is cancelled during its move, the copied part stays in the store until the job is forgotten.
