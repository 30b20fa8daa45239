# A62. A job that has filled the disks during a partition stays paused afterwards

**This is open.**

**How it showed.** In seed 20280232753, one of 40,000. Eleven nodes have 4.6 MiB of disk each, and a job's estimate is about two thirds of all that. Two partitions each leave about half of the nodes with the job, which is rewound once.
Node after node runs out of disk. When all are back, only one has room, and the job stays paused until the run ends, 22 minutes later. It says how much disk is missing. Nothing is lost, and no recovery is involved.

**The likely cause.** This is by reading, and was not confirmed: nobody has listed the copies that the disks hold at the end. Three rules wait for each other.

1. A node that has run out is unfit for the job until it has room for all that it refused (`review_overflows`).
2. `keep_replicas` keeps an unfit node only if it has the shard's best copy. With one fit node, a shard thus has two replicas at most.
3. `order_discards` lets a copy go only once its shard has three complete replicas. So no copy goes, however many there are, and no node gets room.

The job is stuck before the second partition, which only prolongs this. The first one heals at 36.6 s, the job runs again at 40.8 s, and by 43.9 s all eleven nodes are up and none has room.

**Why it is not fixed.** It was found too late to test a fix, and none has been run. A fix drops copies, so a wrong one risks more than a pause. The pause names the remedies, more machines or a larger `--disk`, which were not tried on this seed.

**What to try.** While too few nodes are fit, let `keep_replicas` fill a shard's replicas with unfit nodes that have a complete copy. `order_discards` could then stay as it is, and would drop only copies beyond three complete ones.
It asks the replicas to read theirs only before a complete copy goes. This may not free enough: a shard with fewer than three complete copies gives up nothing, and a node still waits for room for entries of shards that are no longer its own.

**The test.** `a_job_that_has_filled_the_disks_of_one_side_of_a_partition_goes_on_once_that_heals` runs that seed, and is expected to fail.
