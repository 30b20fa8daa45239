# R23. A link's queue kept the room of its largest burst

**How it showed.** Seed 1011046164 of the simulator: a node without a job held 139 KB in one empty queue.

**The fix.** Each tick gives back the room that a link's queues do not use.

**Test.** That seed, in `seeds_that_once_failed_pass`. Other fixes have changed its course since, so what guards this now is the check of every seed that an idle node holds little memory.

**The cost.** None.
