# R65. A result was lost if an unreadable segment returned just as its node left

[R62's page](R62-a-hole-on-a-full-disk.md) admitted it, and a reviewer of that fix showed it in the simulator.

**How it showed.** A recovery missed the only node with a finished job, whose input was gone. The node returned with an unreadable segment, so the job failed at an early round.
The node was asked to leave, over links with a delay of 200 ms, and the segment returned one or two seconds later. The node said that it had handed everything over, and the job was left without a result. With delays of 1 and 50 ms we did not meet it.

**The cause.** The leader had ordered the node to discard a short log, since the replicas had as much. The order arrived when the segment had made that log longer, and the node obeyed it.

**The fix.** An order to discard counts only for the copy as the leader knew it. This holds for every node and every job, with or without a recovery.

- A node obeys only if the copy has not changed since its last report on it, and the news with the order acknowledges that report (`Replica::is_known_as_of`).
- The leader drops an order that it has not sent yet when a report on that copy comes. If the copy is still surplus, the order is given again within a heartbeat.

A first attempt had done much the same, and was taken out because one case of the test still failed. That case was another bug, [R76](R76-a-ticket-that-began-two-sessions.md). The search for siblings found [R77](R77-a-job-that-pauses-at-a-hole.md).

**The test.** `a_node_keeps_the_logs_of_a_segment_that_returns_while_it_leaves` in the simulator. Before the fix, 14 of its cases lost the result.

**The cost.** A surplus copy that has just changed goes a heartbeat later. No format changes.
