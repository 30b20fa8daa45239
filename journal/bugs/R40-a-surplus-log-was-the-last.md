# R40. A surplus log was the last that could be read

**How it showed.** As [R32](R32-a-surplus-copy-was-the-last.md), but before the job was archived. With one replica, a node came back with a complete copy of a log just after the replica's disk had died. The leader had that copy discarded.

**The cause.** For logs, the leader still counted what the replicas had once reported.

**The fix.** A complete copy outside the replicas goes only once each replica has just read its own. A copy that lacks saved rounds goes as before.

**Test.** `a_surplus_log_stays_unless_the_other_copy_can_be_read`, in the simulator.

**The cost.** Such a log is read once on each of its replicas, so a node that leaves takes a second or so longer. R32's two messages now serve logs too, and have other names.
