# W9: a result was refused as lost while its copies were only out of reach

**Found by** a reader of the promises.

**How it showed.** The nodes with a result were down, and its input had changed. A fetch got the final 409, though the result came back with them.

**Cause.** Only the nodes that were up counted.

**A first fix was undone.** It gave 503 while any core node was down. Where machines keep coming and going the refusal then never came, as in the simulator's seed 16000000122.

**Fix.** When the leader gives a node up, it notes the jobs of which that had copies. A refusal is final only if no absent core member may have the job. One that this leader has never heard may have any. No view outlasts a restart of all nodes, so etcd also keeps the number of core members, and a leader that knows fewer waits for the rest. A node counts as gone after an hour.

**A wrong guess.** We expected that record to make the seed pass as it was. But there machines are scrapped without warning, and no node can tell that from an absence. So the simulator demanded the very refusal that this bug forbids. It now allows that hour, if a core machine is gone and an ended job's input has changed, and still demands the refusal after it.

**Tests.** The last two in `crates/sim/src/staged/verdicts.rs`.

**Cost.** If a possible holder never returns, `fetch` takes a minute to fail, and a patient client waits for an hour. A change of leader starts the hour again. Meanwhile the job is tried again about once a minute, while somebody asks. The leader's record in etcd has one more number.
