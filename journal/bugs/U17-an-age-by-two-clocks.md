# U17: an age by two clocks

**Found by** a tester of the clients.

**How it showed.** `forget --older-than 30d` took a result of seconds ago, if the nodes had started before their clocks were set, or if the client's clock was ahead.

**Cause.** The client subtracted the leader's time of day at the submission from its own.

**Fix.** A job's header records the cluster's own clock at its admission. That clock runs only while there is a leader, and cannot be set. The leader works out each age from it, and the node filters the list, by `GET /v1/jobs?older_than=`. The reading counts only in its own epoch, since a recovery starts the clock again. Other jobs count from their recorded end, which can only make them younger.

The first plan put the age into every status. An ended job's status would then never have been the same twice, which readers rely on.

**Test.** `test_no_time_of_day_makes_a_job_older_or_younger`.

**Cost.** A stored field. Time in which the cluster is stopped does not count, and `jobs --older-than` needs a leader. The date that `jobs` shows is still the leader's time of day.
