# C404: a small worker has a huge job refused

**Open. Found by** a tester of the core.

Three nodes of 8 GiB admitted a job of ten gigapixels, and refused it once a worker of 128 MiB had joined. `Plan::new` sizes shards for the smallest node that is up, so 2,427 shards became 152,881, whose records did not fit. No fix has been tried. Admission could plan again without the smallest workers, but placement and lending would then have to keep shards off them.

`test_a_small_worker_that_joins_takes_no_room_away` is expected to fail.
