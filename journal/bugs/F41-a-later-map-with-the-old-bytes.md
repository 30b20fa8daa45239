# F41. A job replaced a later command's map that had the old bytes

**How it showed.** A job was submitted with `--detach` for a `.tif` in S3. A later command published the same map there again, and the job replaced it.

**Cause.** [F26](F26-a-detached-job-and-a-later-command.md) knows a file by its stamp, and in S3 that was a digest of the content.

**Fix.** The stamp of an object at OUT includes the time at which it was written.

**Test.** `test_a_slow_job_does_not_replace_a_later_commands_map_that_has_the_old_bytes` in `tests/cluster/test_outputs.py`.

**Cost.** An object that is copied onto itself loses its owner, as a file that is touched does.
