# F26. A detached job replaced the map of a later command

**How it showed.** An operator submitted a job with `--detach`. A command without it began later and published to the same OUT, and then the job replaced that map.

**Cause.** Such a job shows itself at OUT only when it begins to publish, and [F25](F25-a-slow-detached-job.md) orders only the jobs that the cluster knows. Other users' jobs were safe, since they replace only what the cluster has published for them.

**Fix.** The version of each file at OUT is noted at the submission, with the job's description, so a repeated submission does not change it. The cluster now records what it publishes for operators too.
A job replaces only a file that it has noted or that the cluster has published. Otherwise it fails, and can be fetched. That needs no clock, and no marker that a cancelled job could leave behind.
A job of any user's that repeats its last step used to take whatever was at OUT for its own first try. It now [knows its own file by proof](S26-a-commit-without-its-record.md).

**Test.** `test_a_slow_job_does_not_replace_the_map_of_a_later_command` in `tests/cluster/test_outputs.py`. It was expected to fail for a `.tif`, and now passes for four formats. `test_a_job_that_repeats_its_last_step_leaves_a_later_commands_map_alone` in `tests/cluster/test_publishing.py`.

**Cost.** The job cannot tell who has written OUT. So it also loses its output to a command that began earlier and ended after the submission, and to a `fetch` into OUT. An operator's publication takes two more commits to etcd.
A command that is still running is the subject of [F30](F30-a-detached-job-and-a-running-command.md).
