# R90. After a rise of `--replicas`, an older job was archived on too few machines

**How it showed.** A tester of the fix for R81 raised the number from 1 to 3 under a running job, cancelled it, and held two of its replicas still for three seconds. The job was archived on the third, the two deleted their logs, and the loss of that one machine lost the result.

**The cause.** Archiving still went by the number that the job was submitted with.

**The fix.** It goes by the cluster's present number, as placement does.

**The test.** `a_job_from_before_a_rise_is_archived_on_the_new_number_of_replicas` in `crates/sim/src/staged/replica_count.rs`.

**The cost.** Such a job keeps its logs until it has all its new replicas.
