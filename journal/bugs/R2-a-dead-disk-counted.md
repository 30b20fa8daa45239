# R2. A dead disk counted as a replica for ever

**How it showed.** One disk of four died under a node that lived on. Its results and uploads were never copied again.

**The cause.** The leader counted every node that was not leaving as a keeper of results, and uploads were ranked over all nodes that were up. An idle node never learned that its disk was dead.

**The fix.** After any failed operation a node writes and syncs a probe, and reports its disk as failing until one succeeds. Only fit nodes count as keepers, and the view marks the others, which come last for uploads.
A disk that has failed for 20 s, or that hangs, has all its segments set aside, so a result that only it holds is recomputed. A single blob that has failed for 20 s on a disk that works is replaced from another copy.

**Tests.** `test_keeping`: a dead disk. The simulator's `FullDisk`, `FlakyDisk`, `DeadDisk` and `HungDisk`, and `staged/sick_disks.rs`.

**The cost.** The wire format has one more flag for each member. A job is not archived while too few disks work. A disk that recovers leaves a spare copy of its uploads on another machine, until their jobs are forgotten.
