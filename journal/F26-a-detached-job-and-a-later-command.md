# F26. A detached job replaces the map of a later command

**Open.** A job that was submitted with `--detach` shows itself at OUT only when it begins to publish, and then counts as the latest writer. So it replaces the map of a command that began later and has ended,
and stops one that is still solving. [F25](F25-a-slow-detached-job.md) orders only the jobs whose outputs the cluster knows.

**What was considered.** Comparing the time of OUT with that of the submission fails jobs wrongly whenever clocks differ, or an earlier command ends after the submission. Noting OUT's version at the submission needs no clock, but cannot tell who changed it: a job would lose its output to an earlier command, or to a `fetch` of its own best answer so far. The sound fix is a marker at OUT from the moment of submission,
with the list of the attempts that came before it. It must survive a repeated submission and a change of leader, and go when a job is cancelled, fails or is refused. That has not been built.

**Test.** `test_a_slow_job_does_not_replace_the_map_of_a_later_command` in `tests/cluster/test_outputs.py`, which is expected to fail.
