# A57. A recovery lost a cancel that only a losing rival in a log had

**How it showed.** A job is cancelled at round 2, and after a recovery it is submitted again and reaches round 4. At the next recovery only a node's log of etcd has the first submission. The job ran on.

**The cause.** The log's ledger was the shorter rival, and the node dropped it without taking over how it had ended.

**The fix.** That of [A56](A56-a-longer-ledger-in-a-log.md): the leader decides between the two.

**The test.** `a_rival_in_a_log_passes_on_its_cancel_though_it_loses` in the simulator.

**The cost.** None.
