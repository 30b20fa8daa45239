# F30. A detached job stops a later command

**Open.** This is what is left of [F26](F26-a-detached-job-and-a-later-command.md). A job that begins to publish revokes every attempt at OUT, also that of a command which began after its submission. That command fails and says why.

Also, once a job has recorded that it is about to put its files in place, it takes any file there that is no raster for its own, since only a raster has its digest. So if the leader dies in those milliseconds, the next one replaces a `.npy` that a command has published in between.

Both need the job to know who wrote a file or an attempt. A map names no writer, since it must have the same bytes wherever it is made.

**Test.** `test_a_slow_job_does_not_stop_a_later_command` in `tests/cluster/test_outputs.py`, which is expected to fail. The second case has no test.
