# R81. Changing `--replicas` stopped the jobs from before

**How it showed.** A tester of the core restarted five nodes one by one with `--replicas 3` in place of 1. New jobs finished, but the one that was running never saved another round.

**The cause.** A job kept the number of replicas that it was submitted with, while a round counted as saved on a majority of the cluster's present number. One copy is never two.
The recomputation of an older result hung in the same way. After a fall, a job with three replicas counted as saved on one, and a node could not leave if too few stayed for the old number.

**The fix.** There is one number. Every job is placed by the cluster's present one, as archived results and uploads already were. A running job gets more replicas after a rise, and gives some up after a fall.

**Tests.** `crates/sim/src/staged/replica_count.rs`.

**The cost.** After a rise, a job needs more disk than it was admitted with, and pauses with that reason if there is none. Its next round waits until a majority of the new replicas have its logs.
