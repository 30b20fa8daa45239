# R32. A surplus result was the last that could be read

**How it showed.** With one replica, a node came back with a second copy of a result, just after the disk with the first had died. The leader had the second removed, and the result was lost.

**The cause.** The leader counted the copies that nodes had once reported. An idle node takes up to 8 s to notice a dead disk, and far longer to find one damaged file.

**The fix.** Before it calls a copy surplus, the leader has every node that is to keep the result read it. Their word holds for 8 s. A node that leaves waits for the same proof.

**Test.** `a_surplus_result_stays_unless_the_other_copy_can_be_read`, in the simulator.

**The cost.** The wire format has two more messages. Each surplus result is read once on each of its keepers, and goes about a second later.
