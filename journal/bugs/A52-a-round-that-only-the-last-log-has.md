# A52. A round that was never committed lengthened a cancelled job, when no newer log was left

This is part of what remained of [A29](A29-a-round-that-was-never-committed.md).

**How it showed.** In seed 20270105442287 a node's member of etcd logged round 1, which was never committed. The other two cancelled the job at round 0. The first node's mirror copied that from them while etcd had no quorum, and they lost their disks.
After the recovery the job was "cancelled at round 1", though there never were two sides.

**The cause.** A log counted as outdated only if another survivor had a newer one. The node's own mirror was not taken as evidence.

**The fix.** If a leader last checked the mirror under the identity to which the log belongs, then what the mirror has was committed in that etcd. If such a mirror has a job as stopped and the log does not, the log lacks that commit, and its further rounds were overwritten. The node takes nothing of that job from it.
A mirror that was last checked under another identity proves nothing, since its cancel may be that of [the other side of a recovery](A22-cancelled-on-one-side.md).

**The tests.** `a_round_that_was_never_committed_does_not_lengthen_a_job_that_the_mirror_has_as_cancelled` in the simulator, and the seed. No test with real nodes has this case.

**Since then.** The cancel may be only in another survivor's mirror. The fix of that, [A53](A53-a-cancel-in-another-mirror.md), has taken the place of this rule.

**The cost.** No format changes. If etcd itself went back in time and ran on past a cancel that only this mirror remembers, rounds of that job which only this node's log has are left out.
