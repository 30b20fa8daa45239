# B2: results stayed piled up after an outage

**Found by** a tester of disks.

**How it showed.** With four disks 72% full, 15 s without one node paused every later job for good.

**The cause.** The spare copy was always that of the node which had joined last, and nothing moved a result afterwards.

**The fix.** The spare copy is that on the fullest disk, and results move to a disk that is far emptier. It is part of [one account of room](../one-account-of-room.md), which gives the costs.

**The test** is `results_are_spread_again_when_a_node_is_back`.
