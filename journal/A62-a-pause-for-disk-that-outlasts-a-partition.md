# A62. A job that has filled the disks during a partition stays paused afterwards

**This is open.**

**How it showed.** In seed 20280232753, one of 40,000. Eleven nodes have 4.6 MiB of disk each, and a job's estimate is about two thirds of all that. Two partitions each leave about half of the nodes with the job, which is rewound once.
Node after node runs out of disk. When all are back, only one has room, and the job stays paused until the run ends, 22 minutes later. It says how much disk is missing. Nothing is lost, and no recovery is involved.

**The likely cause.** This is by reading, and was not confirmed. A node that has run out is no replica of the job until it has room again. But its copies may go only once their shards have a full set of complete replicas, and too few nodes are left for that.

**Why it is not fixed.** It was found too late for an attempt. A fix would have to drop copies before a shard has all its replicas, which risks more than a pause. The pause names the remedies, more machines or a larger `--disk`, which were not tried on this seed.

**The test.** `a_job_that_has_filled_the_disks_of_one_side_of_a_partition_goes_on_once_that_heals` runs that seed, and is expected to fail.
