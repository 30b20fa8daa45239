# X421. An uneven result is moved again and again

**Found by** a tester who attacked the account of room, in one of two runs.

**How it shows.** A node with 8 MiB joins three that are 40% full. It gets a shard of 3.6 MB and drops it, every 10 s. Nothing is lost.

**Cause,** by reading. The new leveler judges a move by the run's mean length of a shard. The large one makes the target the fullest holder, so repair drops that copy.

**Fix.** The leader remembers which results each node has had to drop, and moves none of them there again. Every move ends in a drop, so the moves come to an end. To judge a move by the shard's own length would be better, but the nodes report only the mean, and the wire was not to change.

**Test.** `test_an_idle_cluster_stops_moving_results`.

**Cost.** A long shard is still copied once in vain, and once more for each new leader or restart of the target. Until then, a disk that has become empty does not get back the very shards that it gave away. A target that has no room for the shard at all drops nothing, so by reading it is tried again whenever its refusal is forgotten.
