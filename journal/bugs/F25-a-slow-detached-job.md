# F25. A slow detached job replaced the map of a later one

**How it showed.** Two jobs had one OUT. The second ended first and was confirmed, and then the first replaced its map.

**Cause.** "Oldest first" held only among the jobs that were ready at one moment.

**Fix.** Before a job counts as published, every earlier job with one of its paths has its publication abandoned, in that job's own record. So it holds after the later job is forgotten. The earlier job still runs to its end, then fails with the reason, and can be fetched. A job with an output is never given an earlier time than an unfinished one, whatever the leader's clock says.

**Test.** `tests/cluster/test_outputs.py`.

**Cost.** One more request to the leader for each publication. `Request::Publish` may now abandon the output of a running job.
