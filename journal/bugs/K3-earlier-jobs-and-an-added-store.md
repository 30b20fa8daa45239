# K3: earlier jobs and a store that is added

**Found by** a tester of stores and workers.

**How it showed.** An uploaded job was done, the cluster was given a store, all nodes but one were lost, and it was recovered. The job was listed as done, and could not be fetched.

**Cause.** `Plan.store` is fixed when a job is admitted. Nothing of an earlier job but its ledger went to the store.

**Fix.** The uploads of all jobs are copied. For each archived job that is still on disks, the leader lists its folder of results in the store, and has the holders copy what is missing. Once a listing shows every shard, it commits `State.moved_to`. Every copy of the ledger then puts that into its plan, so no reader needed a change, and the holders drop their copies.

**An earlier attempt** copied only the uploads. A lost result could then be computed again, but only while its input stood.

**What it leaves.** A job that is unfinished when the store is added keeps its rounds on the disks until it ends. To move those would take a run from round 0, which is also what their loss costs.

**Tests.** `tests/cluster/test_adding_a_store.py`, and the two tests of an earlier job in `tests/cluster/test_faults_of_the_store.py`.

**Cost.** A new field in a job's state, and a new message. Each earlier result is written to the store once.
