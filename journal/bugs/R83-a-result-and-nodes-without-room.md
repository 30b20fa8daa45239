# R83. Lost copies of a result were not made again if several nodes had no room

**How it showed.** A tester of the core let three nodes join whose disks were too small for a result. After the loss of a machine, 24 results stayed at 65 copies of 72. After the loss of two more, one could not be fetched.

**The cause.** A node reports for only 4 s that it has no room for a copy of an ended job. The leader then chose it again, since its disk was the emptiest. So two such nodes took turns, and those with room were never asked.

**The fix.** The leader remembers for half an hour when each node last had no room for an ended job. It asks those nodes last, and in turns. That goes for archived results, and for the logs of a job that is not archived yet.

**Test.** `a_result_is_copied_past_nodes_that_have_no_room` in `crates/sim/src/staged/repairs.rs`.

**The cost.** The leader keeps a time for each such node and job. A new leader has to find out again.
