# X421. An uneven result is moved again and again

**Found by** a tester who attacked the account of room, in one of two runs.

**How it shows.** A node with 8 MiB joins three that are 40% full. It gets a shard of 3.6 MB and drops it, every 10 s. Nothing is lost.

**Cause,** by reading. The new leveler judges a move by the run's mean length of a shard. The large one makes the target the fullest holder, so repair drops that copy.

**Open.** No fix has been tried. A move should be judged by the shard's own length. `test_an_idle_cluster_stops_moving_results` is expected to fail.
