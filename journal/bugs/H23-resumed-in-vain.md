# H23. A job that was resumed in vain had no reason

**How it showed.** In [the check of the promises](../the-promise-checks.md) at 258e3d7, three jobs had stood still for over 30 s on full disks. One disk took a write, the leader resumed them, and for 55 ms they were `running` without a reason.

**The cause.** Every pause restarted the clock by which [a standstill](H5-input-or-output-that-hangs.md) is told. So a job that was resumed and paused in turn could stand still for ever, and be `running` for up to 24 s each time.

**The fix.** Time in a pause counts. A job that has made no progress for 24 s stays `paused`, with what it now waits for, until a tile finishes or a round is saved. Only then do its clients hear `resumed`.

A fourth job in that report went on publishing while `cluster recover` ran, and was done 5 s later. That is no bug: the cluster had been mended, and the check dates a deed by its end. [The check has since been corrected](H73-a-false-alarm-after-a-recovery.md).

**The test.** `test_hangs.py::test_a_job_that_is_resumed_in_vain_goes_on_saying_why_it_stands_still`.

**The cost.** After a long pause, clients get one or two more `paused` events, and `resumed` comes with the first finished tile.
