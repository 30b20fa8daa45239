# One loop for balance
<!-- The cluster: When does work move between nodes of unequal speed, and how much of it? -->

**The problem.** On [a thousand cores](the-main-job-on-a-thousand-cores.md) the links differed tenfold, and round 1 read 1.15 times the input, much of it in its last third. A hand-over came only when a node ran out, and was sized in the giver's time, as if both were equally fast. A begun shard never moved, so one thin link held a whole job.

**The design** is described in `scheduler::handover`.
