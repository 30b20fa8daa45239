# R64. One process that could not list its disk answered nobody

**How it showed.** In seed 7362001497 of the simulator. One process without a cluster started again on a dead disk, and a client waited for a minute without any answer. Nothing was lost.

**The cause.** Such a process refuses requests only once a write has failed. But it writes nothing until it has listed its files.

**The fix.** While the listing fails, it refuses requests with that error.

**The test.** `one_process_that_cannot_list_its_disk_says_so` runs that seed.

**The cost.** None.
