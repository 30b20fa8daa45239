# H74, H75. Two more false alarms

These were bugs in [the check of the promises](../the-promise-checks.md), and not in the engine.

**H74.** With seed 900015, two first lines took 1.7 and 1.9 s by the recorder's clock, and under 0.9 s by the kernel's stamps. A power cut then silenced both streams until their clients gave up.
For that last silence no packet can speak, so the check had judged the whole of such a stream by the recorder's clock. Now it does so only for the last silence, and holds the lines before it to 1.0 s like all others.
The test is `test_a_stream_that_times_out_is_timed_by_the_tap_until_its_last_line`.

**H75.** With seed 900014, 98 submissions of other users were refused while one user hoarded. The refusals were right. The run also had `full_etcd`, for which etcd's quota is cut to 128 MiB, so jobs were admitted up to 28 MiB of records.
The hoarder had 13.6 MiB, which is within one user's half, and the 1,300 jobs that the others had kept over ten minutes had the rest.
The usual runs now have `full_room` beside etcd's ordinary quota, where the hoard is several times as large. No assertion has changed. A run of much more than 700 s with `full_etcd` can still fill its small room.
