# R13. One process whose disk fails from the start

**How it showed.** `seamline label` printed nothing and never ended if its first write failed.

**The cause.** The submission waited for its commit to the disk, and a process alone never gave up on a request.

**The fix.** A process alone counts as stranded while its disk fails, as a node does without a leader. Its requests then end with the disk's error.

**Tests.** `test_a_disk_that_fails_from_the_start_is_told_of` in `tests/test_alone.py`.

**The cost.** None.
