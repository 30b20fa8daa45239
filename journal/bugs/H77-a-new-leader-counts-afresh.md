# H77. A new leader counted a job's standstill afresh

**How it showed.** In [the check of the promises](../the-promise-checks.md), jobs had been paused for 30 s on disks that could not be read. A node came back, the leader resumed them in vain, and for 83 ms they were `running` without a reason.

**The cause.** [H23's fix](H23-resumed-in-vain.md) keeps a reason once a job has made no progress for 24 s, but only the leader's memory has that clock (`Standstill::since`). This leader had led for 21 s.
So any job that stands still loses its reason for up to 24 s at each change of leader. [H62](H62-a-reason-that-began-again.md) was the same fault for outputs.

**The fix.** Every node notes when it last saw each job get further (`job::headway`), and a new leader goes on counting from there.
If it did not witness that step, as after a restart, it counts from the job's last saved round or its submission. No format has changed.

**The tests.** `test_a_new_leader_goes_on_saying_why_a_job_stands_still` in `tests/cluster/test_hangs.py`. The simulator's `staged::standstills` adds a leader that dies before the reason is due, a power cut of all nodes, and a long round that must not be taken for a standstill.

**The cost.** After an outage of over 24 s, a job stays `paused` until its first tile is done. A leader that witnessed no step may also say that too early, in a long round or if the machines' clocks differ by as much. The next finished tile ends it.
