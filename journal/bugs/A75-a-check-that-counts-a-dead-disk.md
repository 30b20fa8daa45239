# A75. The simulator's check of lost reports counted a disk that cannot be read

A sweep of the simulator found it. The fault was in the check, and in this seed the engine's answer is true.

**How it showed.** Seed 20280328287 ends with "Durability: reports are said to be lost, and a node has them". It has eight nodes, and a job of five shards that is done and archived at 66 s.

1. At 60 s the job's input changes, so nothing of it can be recomputed.
2. At 84 s every node but n2 loses its disk.
3. At 92 s the disk of n2 begins to fail every operation for good (the hardship `DeadDisk`). Its node stays up.
4. At 132 s the cluster is recovered, and the job is restored from a survivor. The ledger of an archived job has no reports, so the new etcd has none.
5. A client watches the job from round 0. The leader rewinds the job, which fails because its input has changed. At 167 s the client is told that the reports "are on no node that the leader can reach, and cannot be recomputed".

**The cause.** The disks were listed at the moment of the violation. Etcd has no report of the job, and the seven sound disks have none of its results. The dead disk of n2 has those of shards 0 to 3, each with the reports.
`check_lost` counts the results of every admitted node, and `Host::results` looks at the simulated disk's bytes whether or not the node can read them. So the check demands reports that no node can read.
The checks of copies and of uploads leave such a disk out, by `Host::has_usable_disk`. The half of `check_lost` that is about outputs counts the same results, so it has the same fault.

**The fix.** `check_lost` counts only disks that can be read. That leaves out dead and hung disks, and still counts full and flaky ones.

**The tests.** `reports_that_are_left_only_on_a_dead_disk_may_be_called_lost` runs the seed. `only_a_disk_that_cannot_be_read_is_no_proof_against_a_loss` stages it, and shows that the check still objects, for reports and for outputs, while the disk is sound, full or flaky.
It also shows that the reports are served again once the disk is mended. When we made the leader name no node that has a result, that test failed with "outputs are said to be lost, and nodes have them all".

**The cost.** None. The engine is unchanged.
