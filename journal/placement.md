# Placement
<!-- The cluster: Who runs and who holds each shard -->

**The problem.** 611,524 tiles on 400 machines that die, return with old or empty disks, and differ twofold in speed, with
nobody talking to everybody. The choices here were reasoned and then simulated as a whole; the alternatives were not built.

**Running is apart from holding.** A shard has one runner and three holders. Its first runner is also a holder, which saves
a third of the traffic, but after that either can change without the other. A runner moves by reading the log from any
holder; no copy has to follow it.

**A table, not a hash.** Rendezvous hashing needs no leader, and uploaded blobs use it. For shards it would scatter a node's
neighbours and replicas over the whole cluster, and could not take account of memory or of copies that already exist. So
the leader keeps a table. Every node has all of it, run-length coded and kept up by changes, and so any node can fetch
from any holder, or become leader, without asking. The table is only advice: a round is saved by what holders report from
their disks, so a stale table costs time and nothing else.

**32 shards to a thread**, 16,384 at most by default. A node's shards are neighbours, so it has few peers. Several rows of
shards between a node's edge and its middle are also what absorbs a neighbour's freeze (see
[stragglers](stragglers.md)). We did not try other numbers.

**Eight neighbouring shards share their holders.** With holders chosen for each shard, 12,800 shards on 400 machines make
about as many different triples, and ten machines dying at once would take every copy of some shard 13% of the time. With
one triple for each node that is 0.5%, but a dead node's copies are rebuilt from two disks. Four groups to a node give
1.8%, and eight disks. These are sums, not measurements. The loss is not fatal either way: the shard is recomputed.

**One procedure for everything.** A new job, a death, a return, a full disk and a power cut all go through the same pass:
keep the holders that still stand, take back a returning node's copy if it is better, fill the gaps from the emptiest
disks, and give runnerless shards to the least busy nodes. A dead node's 32 shards so go to 32 survivors. A surplus copy is
dropped only when all three holders are complete. A job whose shards do not all fit gets none, and says why, so two jobs
cannot deadlock on half of the memory each.

**A node is dead after 4 s of silence**, twice the freezes that we must ride out. Being wrong costs a restore and some
copying.

**Not done.** Copies are not rebalanced onto a node that joins; it gets those of new jobs and of nodes that die.
