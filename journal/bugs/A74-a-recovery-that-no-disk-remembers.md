# A74. The simulator demanded a pause after a recovery that no disk remembered

**How it showed.** Seed 20280233046, at de7594ff: "Pause: the job runs on too few machines". Three machines were up,
for three replicas, and their etcd had a quorum.

**Cause.** The check was wrong, and the engine right. At 56.2 s the operator recovers the cluster on n0 alone, while the
others are down. At 56.8 s n0 loses power, and it has met no other node. Its disk is then emptied, and replaced by a copy
from before that recovery. So no disk has the new identity. At 86.5 s the etcd of the identity
before elects a leader, with all that it had committed, and the job goes on. The check counted only the etcd of the last
identity that the operator had made, and so held that the cluster had been without etcd for more than 30 s.

**Fix.** If the cluster runs its own etcd, and no disk has the last identity, the check looks at the etcd of the latest
identity that some disk has. That must have a quorum and must not be halted, as before. While any disk has the last
identity, even that of a node that is down, the check is unchanged. So is the count of machines, and so is the check
with a user's own etcd.

**Cost.** None: the engine is unchanged, and no seed takes another course.

**Left as it was.** The simulated operator still recovers such a cluster 40 s after the faults end, although it serves.
Until then its answers must be true, but are not held to be durable.

**Test.** `a_job_runs_again_when_no_disk_remembers_the_last_recovery`, in `crates/sim/src/staged/voters.rs`. It also
shows that the earlier etcd does not count while it has no quorum.
