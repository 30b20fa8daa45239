# T703: one full worker has new jobs refused

**Open. Found by** the check of the promises, with seed 138320 and workers of 128 MiB beside core nodes of 1 GiB.

In 413 s, 42 good submissions got 507, with the advice to forget some jobs. The records took 7 to 14 MiB, and each refusal named just that much as available. Seconds later the same request was taken. Nothing was lost, and no answer was wrong.

`Budget::refusal` lets the records grow only into `Pool::least_idle_memory`, the least that the shards leave on any node that is up. Placement may fill a node to the brim, and a small worker is full first. Once the records have passed the 4 MiB that are not counted, every new job is then refused, however idle the other nodes are.

The shortage ends with the running jobs, so the new one should wait in the queue. That needs room for its record, which placement would have to leave on every node.

`test_a_busy_small_worker_has_no_job_refused_that_the_idle_cluster_takes` is expected to fail.
