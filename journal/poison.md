# Poison
<!-- The cluster: How to tell a tile that kills its node from bad luck -->

This describes 0.2.0. Tiles now [always run in a child](bugs/J2-poison-in-every-tile.md).

**The problem.** A round of a tile is a pure function, so a tile that kills one node kills whichever takes over. With a planted panic
outside the one wrapper that caught them, seven nodes fell to two in 25 s while the job said `running`. A tile that aborts, overflows
its stack or is killed for memory does the same, and no wrapper can catch that.

**Panics** are now caught around the whole task, in `protocol`, so the simulator runs that code too. The task knows which tile it was
asking, and the job fails with that tile's number.

**Deaths** need evidence, and an ordinary crash must never count as any.

| Option | Nodes that die | Can bad luck fail a job? |
|---|---|---|
| The leader counts deaths for each shard, or for each announced tile | 3 or more | Yes. A long tile whose machines lose power three times looks just the same |
| A signal handler writes down its tile | One for each count, and only a restarted node can tell | No, but it never sees SIGKILL, which is how memory kills |
| Always run tiles in a child process | None | No. But every state crosses a pipe twice in every round of every job |
| **Run them in a child after a death** | Its runner, and one borrower | No |

We built only the last. When a node dies, the leader marks its shards as suspect for one window of rounds, and their next runners
advance those rounds in a child process. A leader that inherits a job and no view marks all shards. If the child dies, each tile that
it was running is tried alone in a new one. Three deaths in a row, alone, under a parent that lives, are the verdict. A power cut
takes the parent too, and so leaves no evidence at all.

Loans were the other way for poison to spread: an unpaid loan was lent again within a quarter of a second, long before the leader
noticed the first death. A shard with an unpaid loan now finishes that round at home.

`tests/cluster/test_poison.py` plants the poison from outside, with a preloaded library that misbehaves when one byte of the model is
read. So the program has no switch for it, and the same test runs on 9374bb4, where it loses a third node and fails.

**What is left.** The first death cannot be avoided without the cost of the third option. A job with many poison tiles can kill every
node that meets one in the same round, once. Only `advance` runs in the child, since a tally reads no input. The child opens the job's
input a second time, and `--memory` does not count that. If no child can be started, the tile runs in the node, with a warning.
