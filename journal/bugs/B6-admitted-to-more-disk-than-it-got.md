# B6: a job was admitted to more disk than it got

**Found by** a tester of disks.

**How it showed.** A job that needed 17.3 of 17.6 MiB paused for good on an idle cluster.

**The cause.** Admission counted all of `--disk`, and a node gives a job 27/32 of it.

**The fix.** Admission and the dry run state the `--disk` that a job needs, margin included. To lower the amount available instead would have misled whoever sets `--disk` by a dry run. It is part of [one account of room](../one-account-of-room.md), which gives the costs.

**The test** is `test_a_job_is_admitted_only_to_the_disk_that_the_nodes_will_give_it`.
