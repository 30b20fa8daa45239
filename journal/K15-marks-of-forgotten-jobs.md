# K15. The marks of forgotten jobs are kept for ever

**How it shows.** Each forgotten job leaves a mark on every node and in etcd. The marks count against the room for records, so they cannot fill a node or etcd. But nothing gives that room back: nodes of 256 MiB refuse new jobs after about 35,000 forgotten ones, and the refusal says how many there are.

**The cause.** Without the mark, a node that was away brings the job back. So does one that restarts and finds the job in a segment which was never rewritten. Either looks like an etcd that has gone backwards, and halts the cluster.

**Why it is open.** Marks can be dropped if etcd counts how often that has been done, and each job carries the count at its submission. A job from before the last drop that etcd lacks has then been forgotten. But its key can be used again, so the count must also decide between an old mark and a new job of the same name, in every mirror and in a recovery. A mistake there deletes a confirmed job, which is worse than this refusal. It needs the simulator to drop marks first, and has not been tried.

**Is it worse than what it replaced?** No. 0.2 kept the same marks, uncounted. They do take what is counted: from 4,000 to 8,000 of them, a leader grew by 2.0 KB each.
So nodes of 256 MiB would have passed their `--memory` at about 100,000, again after every restart. The refusal comes at a third of that, leaves every result within reach, and ends with more `--memory`.
But marks have no owner, so one user who submits and forgets without end can bring it about for all, on such nodes within minutes.

**The test.** `test_budget.py::test_jobs_that_are_forgotten_give_all_their_room_back`, which is expected to fail.
