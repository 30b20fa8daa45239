# The leader
<!-- The cluster: Who commits, and what happens when it or its store is lost -->

**The problem.** Somebody must add up the tallies, commit rounds and place shards. That node may be killed, frozen or cut
off like any other; it must manage 1,000 nodes on one core that also computes; and the store under it may come back
empty or rolled back, with its revisions issued again.

## One key, compared by value

We use no leases, watches or revisions. Measurements made before we began had shown a paused etcd leader revoking every
live lease, and revisions repeating after a restore, so those options were not built. The whole interface to the store is
*read a prefix* and *swap*, which also makes the simulator's store and a single process's a dozen lines.

The leader's **seat** is one key. Each of its transactions compares the seat with what it last wrote and writes a new
value, with one transaction out at a time. That one comparison fences a deposed leader, implies "the previous round is
there", and detects a rollback. A transaction whose outcome is unknown is simply repeated; if it then fails, the seat
shows whether the first try had landed. Everything drafted in the meantime shares the next transaction, so the store
does 1 to 4 operations a second whatever the cluster's size (29 on average over a simulated 400-node run in which the
leader was killed, because then every node reads the seat).

A node takes over when it has heard nothing for 4 s *and* sees the seat stand still. The second condition keeps a node
that is merely cut off from deposing a healthy leader. A leader that hears too few nodes says so in the seat, and loses
that protection. At first it said so only once it had begun to lead, and in a test with real processes a node that could
reach the store but no peer won an election and held the seat for 20 s. It now says so after a second.

Every timeout runs on a clock that advances at most one heartbeat between two inputs. A leader that wakes from a freeze,
or whose clock jumps, therefore does not find everybody overdue.

## Nothing to hand over

Placement is not in the store, and neither is what the disks hold. Every node has a copy of the placement; a new leader
starts from its own and learns the rest from the nodes' first reports. Runners keep computing meanwhile, up to their
window. Simulated, the full job on 400 nodes with freezes and ten kills, the leader among them, takes 92.9 s against 88.5,
and the longest silence that a client sees is 5.6 s.

An answer about a job waits for a transaction begun after the question came, so it is never behind an earlier answer. A
node that has had no leader for 12 s says *paused* by itself, from what it knows, and marks that as unconfirmed.

**A wrong guess.** We let a leader that found an empty store and an empty disk start after 1.5 s, taking the cluster for
new. The simulator lost the store just as a node joined: that node won, and told a client that its job did not exist. A
new leader now waits for most of the last one's nodes, or for as many machines as there are replicas, and is slow to say
"no such job" after finding the store empty.

## Load

Reports and news carry only changes, and a node leaves 0.2 ms for each node of the cluster between two reports, which
holds the leader to 5,000 a second. From `seamline-sim time`, at a9f847a and just before; the times are those of the
protocol's real code, in a build without LTO on a busy host, and leave out gRPC and the kernel:

| Simulated job | Packets in, a second | Leader's time in the protocol |
|---|---|---|
| 400 nodes, the full job | 1,462 | 4% of a core |
| 64 nodes, 400 rounds of 0.5 s | 2,488 | 6% |
| 1,000 nodes, 20 rounds of almost no work, every tile awake | 5,910 | 0.16 s a round, start-up included |

In the last case the leader is the limit: it takes in three marks for each of 16,384 shards in every round. Tallies of a
few hundred bytes are fine. A tally that holds a whole gradient will not be, and will need fewer shards, or marks that
only one holder sends in full.

## What is still weak

- With 1,000 nodes on one host, kills set off a collapse, and a dead link between two workers held up their job.
  [A later page](a-crowd-of-nodes.md) takes up both.
- A forgotten job leaves a tombstone of some 60 bytes on every node for good.
- A node reads its whole log before it joins, so one with a full disk is slow to come back.
