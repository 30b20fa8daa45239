# H5, R4. Input or output that hung stopped jobs in silence

**How it showed.** One read that did not return, on one node of five, stopped all jobs as `running`. A job whose output hung was `publishing`, with no reason.

**The cause.** No task, opening or piece had a time limit, and a node that sent heartbeats kept its work.

**The fix.** There are five rules.

- [The node's child](J2-poison-in-every-tile.md) says twice a second which calls have computed, or have had an answer from a disk or a server. A call that has done neither for 15 s has *stalled*, or for 4 s if another on that node has.
  Its thread in the node is freed, and the job's input counts as unreadable there until the call returns. So its shards go to other nodes, or the job pauses with that reason. Each time that a stalled call does return, the limit doubles, so input that is merely slow is read in the end.
  A check that stalls is answered with 503, and its client tries the other nodes. If it comes back, it is [waited for longer](H66-a-check-that-came-back.md).
- A running job of which no tile has finished for 24 s is shown as `paused`, with the nodes or the lost copies that it waits for. Nothing is taken from them, so a slow tile finishes. One process alone says so too, and goes on.
- A piece of which nothing is heard for 20 s goes to another node. That limit doubles too.
- An output that has got no further for 20 s has a reason, and no longer keeps other jobs' outputs waiting.
- A command that spends 25 s on reading, submitting or writing says so on standard error.

**The tests.** `test_hangs.py`. The test that first showed the bug had a bystander that converges in three rounds, and counted its silence after that, so it could never pass. Here the bystander has no end.

**The cost.** A read that takes over 15 s is made twice or more. The wire format has a new field in a job's standing and in its status. A job with a very slow tile is shown as `paused` although it computes.
