# C404: a small worker has a huge job refused

**Fixed. Found by** a tester of the core.

Three nodes of 8 GiB admitted a job of ten gigapixels, and refused it once a worker of 128 MiB had joined. `Plan::new` sizes shards for the smallest node that is up, so 2,427 shards became 152,881, whose records did not fit.

A node with under a quarter of the median memory no longer sets the shards' size, unless it has to keep logs. Placement and lending already gave a node only the shards and tasks that it has room for.

`test_a_small_worker_that_joins_takes_no_room_away` holds that.
