# T703: one full worker had new jobs refused

**Found by** the check of the promises, with seed 138320 and workers of 128 MiB beside core nodes of 1 GiB.

**How it showed.** In 413 s, 42 good submissions got 507, with the advice to forget some jobs. The records took 7 to 14 MiB, and each refusal named just that much as available. Seconds later the same request was taken. Another check saw 33 such refusals after a small node had joined.

**The cause.** The records could grow only into the least memory that the shards left on any node. Placement may fill a node to the brim, and a small one is full first.

**The fix.** A node's shards are not in the way if the idlest node has twice the room for them. Once the records have grown into their memory, the scheduler moves them. To leave a margin on every node would only have put the refusal off until that was used up.

**What is left.** If all nodes are full, a new job is still refused and not queued. The room for all records is still half of the smallest node's memory.

**The test** is `test_a_busy_small_worker_has_no_job_refused_that_the_idle_cluster_takes`.
