# R23. A link's queue kept the room of its largest burst

**How it showed.** Seed 1011046164 of the simulator: a node without a job held 139 KB in one empty queue.

**The fix.** Each tick gives back the room that a link's queues do not use.

**Tests.** `a_queue_gives_back_the_room_of_a_burst`, and that seed, though other fixes have changed its course since.

**The cost.** None.
