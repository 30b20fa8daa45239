# FL2. One sick machine turned any pause into a job's failure

**Who found it.** A tester of large fleets. A tester of clients' records found the same cause as RC9.

**How it showed.** One worker's children were killed, as on a machine that is short of memory, and the job rightly went on elsewhere. Then the input's store had an outage, and the job failed for good: "tile 2456 kills the process that runs it". In RC9 the job needed all three nodes, and five kills on one of them failed it.

**The cause.** Whenever no runners could be found, for whatever reason, the leader took any one node's report of such deaths as the verdict. [H28](H28-two-sick-machines.md) had meant it so.

Two more faults lay beside that. Three sick machines failed a job even if each had died on another tile and a hundred others were well. And a node did not keep the turn that had killed its children, so after 16 s it took its report back on merely opening the input.

**The fix.** A job fails in two cases only.

- The same shard kills processes on three machines.
- It has no runners, and kills processes on every node that is large enough, or on three or more machines that have most of those nodes. A node that is down, or has another trouble, has not tried.

That alone would leave a true poison tile paused for ever if its job needs every machine, since the others never get to it. So a node whose job has paused sends the deadly turn to two others, each time that it has failed at it. They run it without taking any shard, and report their own deaths. The node itself now repeats that very turn before it calls itself well.

A pause gives the other nodes' error as its reason, if they have one.

**The tests.** In the simulator's `poison`: one sick machine only pauses a job that needs all machines, a poison tile of such a job is still named, and neither sick machines nor an outage beside them fail a job.

**What it cost.** A new message, with one tile's state. A poison job on a cluster of two living nodes and a dead one stays paused, with the tile named, until the third returns or is forgotten.
