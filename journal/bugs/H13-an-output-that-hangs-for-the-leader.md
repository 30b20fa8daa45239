# H13. An output that hung for the leader alone was never published

**How it showed.** The folder of a detached job's map hung on the leader, and on no other node. The job stayed `publishing` for ever. If the folder gave errors there instead, the job failed.

**The cause.** Only the leader publishes, and nothing made it give way.

**The fix.** The leader hands the lead to a node that can write the output (`node::handover`). So the new publisher fences off the old one as after any change of leader, and there is no new kind of writer.
To *probe* an output is to make and remove an empty file there, as a submission does, within 4 s. The leader asks up to eight other nodes to probe, and hands over to the first that succeeds, in three cases:

- The output has got no further for 8 s, and the leader's own probe hangs or fails.
- All its tries have failed, and so does its probe. If no other node does better, the job fails as before.
- The output has stood still for 45 s, and for as long as had passed between the job's end and that standstill. This is for storage in which only one call hangs.
  Each leader thus waits about twice as long as the one before, with no state to share, and a step that is merely slow is finished in the end.

Storage that hangs for all nodes moves nothing. Outputs that were under way when the one stood still may finish first, or two such outputs could restart each other for ever.
We did not let a follower publish, since the fence would then need a second authority beside the lead.

**The tests.** In `test_hangs.py`: the disk hangs only for the leader, which later wakes and changes nothing; only one node of four can write; one call hangs.

**The cost.** A handover pauses saving for a moment, and starts all other outputs again. One silent step of over 45 s, such as a store joining a huge file, can be done twice or more. Nodes have a new route for each other.
