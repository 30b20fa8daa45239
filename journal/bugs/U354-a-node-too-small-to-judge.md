# U354: a job with a changed input paused for ever beside a small node

**Found by** a fixer, while reading.

**How it showed.** In the simulator, three nodes found the input changed. A fourth was too small for a shard, and the job never failed.

**Cause.** The verdict waited for every node to try, and a node tries only if it is given work.

**Fix.** It is also given if no node is down, most of those that are large enough blame the input, and the rest could never hold the job.

**Test.** `a_changed_input_fails_its_job_though_one_node_is_too_small_to_try_it`.

**Cost.** None.
