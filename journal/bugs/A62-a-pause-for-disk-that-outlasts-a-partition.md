# A62. A job that has filled the disks during a partition stays paused afterwards

**This is closed.** The last paragraph says how. The *clearing* that the others describe is gone.

**How it showed.** In seed 20280232753, one of 40,000. Eleven nodes have 4.6 MiB of disk each, and a job's estimate is about two thirds of all that. Two partitions each leave about half of the nodes with the job, which is rewound once.
Node after node runs out of disk. When all are back, only one has room, and the job stays paused until the run ends, 22 minutes later. It says how much disk is missing. Nothing is lost, and no recovery is involved.
No partition is needed. On seven nodes with little disk to spare, it is enough that three are away for a minute.

**The cause.** At the end of that seed, each of the 19 shards had between four and nine copies, and one replica. Three rules waited for each other.

1. A node that has run out is unfit for the job until it has room for all that it refused (`review_overflows`).
2. `keep_replicas` keeps an unfit node only if it has the shard's best copy. With one fit node, a shard thus has two replicas at most.
3. `order_discards` lets a copy go only once its shard has three complete replicas, and never while it is ahead of the job's frontier. So no copy went, and no node got room.

**The fix.** A job that has been paused for want of disk for four failure timeouts, 16 s, and has a shard with more copies than it needs, gets a *clearing* of three more. It stays paused meanwhile.
A shard's replicas are then the three complete copies on different machines that reach furthest, whether or not their nodes have room. Nodes that are leaving or have a failing disk are not chosen.
Another copy goes only if all three reach at least as far. If it is complete, they must also have just read theirs, as before. A leader makes one clearing for each run, frontier and number of nodes that are up.

**What failed first.** Simply counting full nodes as replicas whenever too few are fit cured the seed, but not the case of seven nodes. The first nodes to get room were given every shard, and filled up again.
A job that is really too large then had its copies moved round for as long as it was watched. That is why a clearing keeps the job paused, and is not repeated without progress.

**What was compared.** Forty staged cases, on five and seven nodes with 1,000 to 1,800 KiB each, with and without an outage. Without the fix the job ended in 13, and with it in those and eight more.
Those include all five in which the job fitted without the outage, and was stuck after it. Of the other 19, two were still pausing and resuming after five minutes, at rounds 31 and 38 of 40, and 17 had come to rest. Their jobs do not end without an outage or the fix either.

**The cost.** Room that an operator makes during a clearing is used up to 12 s later, and the copies of a node that dies during one are made again that much later. No format changes.
A job that barely fits still pauses and resumes many times. A node also still waits for room for entries of shards that are no longer its own, so it is not proven that one clearing is always enough.

**The tests.** `a_job_whose_surplus_copies_fill_every_disk_goes_on` stages the seven nodes, and `a_job_that_has_filled_the_disks_of_one_side_of_a_partition_goes_on_once_that_heals` runs the seed. Both fail without the fix.
`a_job_that_is_too_large_for_the_disks_comes_to_rest` checks that the clearings end.

**The attack.** The fix lost nothing, but it cures only most cases. The seven nodes ran with 56 seeds, and a fault struck between 5 s before and 12 s after copies began to go.
The faults were kills, a leader's power cut or freeze, partitions, blackouts, and one or two disks wiped or damaged. In 646 runs the referee found nothing, and 526 jobs ended rightly.
No shard fell below three copies, or as many as it had, by more than the number of disks harmed. In 37 runs a shard that was left with three or fewer lost a further copy after the harm, or one with more ended below three.
These were not traced. Nearly all fit a disk that is harmed just after it has read its copy, since a read counts for 8 s, as for any discard. Without a clearing the surplus would have stayed.

**What was left.** In the other 120 runs the job was still paused for disk over seven minutes later. So it was with 11 of the 56 seeds without any further fault.
In the one that was traced, the job ran again after its clearing, and filled the disks within 0.1 s without saving a round. It thus got no second clearing, though 14 of its 20 shards had four or five copies. Without the outage it never pauses.

**The end.** Replicas [left the placement](../saving-in-a-store.md#without-a-store), and the three rules became one: a full disk takes no new entries, but its copies count. So a surplus can always go. A copy leaves a full disk only for one with room
for its real size, which replicas now report, so nothing is moved in circles. A node also forgets what it refused of shards that it has lost. That needs no clearing and no timer.
`a_job_that_fills_the_disks_again_once_its_surplus_has_gone_goes_on`, which was expected to fail, passes for all of its six jobs. The 646 runs were not repeated.
