# R80. Lost copies of an upload were not made again if a node had no room

**How it showed.** A tester of the core gave one node of seven a small `--disk`. Nine of a hundred confirmed blobs stayed at two copies, and when two machines were lost at once, three were on no node.

**The cause.** A blob was only ever offered to the first three nodes of its ranking. One without room dropped it in silence and kept its rank. So did one whose disk something else had nearly filled.
A node that left was content with two copies, and never finished if more than eight nodes had no room.

**The fix.** An offer names the blob's length. A node that has no room for it, or has just failed to write as much, declines it. Whoever offered it then ranks that node last for this blob, and those that have declined are asked again in turns if no other is left.
A node that leaves waits for all replicas that may have room, and settles for a majority only after 20 s.

**Tests.** `crates/sim/src/staged/repairs.rs`, and `a_handover_waits_for_all_replicas_that_may_have_room` in `log/blobs.rs`.

**The cost.** The offer has one more field, and there is one more message, so nodes from before this fix cannot repair uploads together with later ones. After a failed write, a node takes no copy of that size for 24 s, and a blob near full nodes may come to have a copy or two too many.
A node may take longer to leave.
