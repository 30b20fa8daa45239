# CK3. A store did not have the rounds of learning

**Found by** a tester who traced the breaches in a run of the project's own promise check.

**How it showed.** A cluster with a store lost every disk after 12 rounds of learning, and was recovered. It logged "every copy of a decision is gone", and computed all rounds again. A labeling job goes on from its saved round.

**Cause.** Learning's decisions hold the weights, and are too large for etcd and its backup. They were kept only on the nodes' disks, with a store too.

**Fix.** The leader also writes each such decision into the folder of its run's logs, with a checksum, and commits the round only once that is done (`runtime::stored_decisions`). A leader that finds a decision on no node reads it from there. Only an object that is missing or damaged rewinds the job, and never an error of the store. Old decisions are deleted sixteen at a time, and the rest go with the run's logs.

**Test.** `tests/cluster/test_stored_learning.py`. It refuses the decisions after round 12, sees that no later round is saved, and then loses the disk.

**Cost.** One write to the store in each round of learning, before the round is shown. It runs beside the writes to the nodes' disks. Its effect on the time of a job was not measured.
