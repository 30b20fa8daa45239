# R1, A10. A passing outage destroyed intact files

**How it showed.** All disks gave errors for half a minute, or a node could not open its files. Afterwards every node deleted its segments, and a result whose input was gone was lost.

**The cause.** A segment that had failed for 20 s was taken for empty, and empty segments are deleted. Files were also opened for appending merely to be read.

**The fix.** Such a segment is *set aside*. Its values stop counting, so the leader has them copied from elsewhere, but the file stays and is tried again every second. Once it can be read, its values count again.
A file that is missing is treated alike, in case its volume returns. Files are opened for reading only. A segment that syncs but cannot be read no longer keeps a node from starting.

**Tests.** `test_keeping`: a long outage, of running nodes and of starting ones. The simulator's `LongOutages`, and `staged/sick_disks.rs`.

**The cost.** A file that never becomes readable keeps its room until the operator deletes it. The log names it. One bad sector takes its whole segment, of up to 8 MiB, out of use.
