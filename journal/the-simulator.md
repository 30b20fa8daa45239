# The simulator
<!-- Checking and measuring: How to meet rare faults, and replay them -->

**The problem.** The five promises must hold through faults that real processes meet too seldom, and never twice in the
same order. `crates/protocol` has no clock, socket or file, so one thread can play a whole cluster from a seed.

## What we chose

**Check from outside.** No check asks a node what it believes. Reports and outputs are compared with `Lockstep`.
Durability is read from the synced bytes of the simulated disks, whenever a client is shown a new round and whenever a
file is deleted: no other step can break it. Memory is what the allocator gets back when a killed node is dropped. The
alternative was assertions on the leader's tables, which would have agreed with every bug that makes those tables wrong.
One check does look at a node's roster, and only to become stricter (see the wiped replica, below).

**A program that forgives nothing.** `Toy` hashes all of a turn's inputs into all of its outputs, so one stale border
changes every later report. The real solver would often converge to the same labels and hide it. 15% of the jobs run
the real `Labeling` on tiny grids all the same.

**Few kinds of fault in a seed.** Each seed draws 15, 30 or 60% of the 24 kinds. Some faults are ambushes: the power goes
just after a node has appended, synced, deleted, sent, proposed a commit or answered. The test fails unless some seed
reaches each kind of fault and each of 27 other situations. That count paid at once: "a job has paused for want of
machines" was reached by none of the first 200 seeds, though 42 had the fault, which was mended before the 30 s were up.

**Either the disks or the store.** A seed may destroy any number of disks, or the store and a minority of the disks. We
promise nothing of losing both, and do not test it.

A seed has about 17,000 events and takes about 45 ms, with overflow checks on.

## What it found

The simulator was written against the protocol's interface, before its body. At the first run 194 of 200 seeds passed.
The dear bugs were the rare ones.

| Bug | About one seed in | Fix |
|---|---|---|
| **The result of an ended job was deleted.** A fetch of an older best round held back the round up to which logs may be folded, and the log was cut down to "the results" there | 7,000 | 0457363 |
| **Wrong outputs were served.** After an input changed, a holder had the first rounds from a recomputation and the rest from a true copy. Only the last round's digest was compared | 10,000 | 96f1fb7: each entry names its parent |
| **Uploads were lost** when a node left in good order: it handed over its shards and not its blobs | 1,000 | 66925e3 |
| An upload's only copy was deleted because a second sync of it failed | 20,000 | 8bafa74 |
| An ended job "failed on a changed input": a deleted entry from beyond its end came back, and was replayed on top of the results | 20,000 | 8bafa74 |
| After the store was lost or rolled back, a leader that had heard few nodes denied a job, confirmed an earlier round, or took the same submission as a new job | 3,000, then rarer after each fix | 8b295e8, 96f1fb7, 8bafa74, 04a3fbf, 62de15e, 38b6179 |
| With no fault at all, a deadlock: memory was short, and a moved shard's restore stood in line behind a round that could not begin without it | 50,000 | 53d73c0 |
| With no fault at all, the balancer passed a shard on before anyone had finished it, for ever | 150 | 451fa8a; then loans replaced such moves, 693adf3 |
| A rewind to round 0 was decided and never committed | 150 | 451fa8a |
| Idle nodes asked for a loan, were refused and asked again, 4,000 times a second | 6 | 8386607 |
| Left behind for good: files whose deletion failed, entries that reached the disk after their job was forgotten, fragments of lost messages, the probe file, queues sized by one burst | 500 to 10,000 | 66925e3, e50238c, bf36591 |

Seeds 0 to 99,999 were run four times, each after fixing what the run before had found: 4 failed at 04a3fbf, 3 at
2849e34, 1 at 62de15e and **none at 38b6179** (1.7 billion events, 66 minutes of processor time). Any change to the
protocol changes the course of most seeds, so each run met new cases, and the next may too. Of the last four, two were
memory freed late and two a new leader on a lost store. That family's fixes are waits, not proofs.

One of our fixes made a bug: holding back "no such job" let a cancel that came before its job be answered as if it had
worked. Ten seeds of the next 600 said so (5e84524). We had landed it without a sweep.

## What it missed

A process alone died under repeated SIGSTOP (4039cc9), and real processes found that, not the simulator. It needed a
finished task and a tick in one batch; our freeze stopped tasks too, and sealing took a microsecond. There is now a fault
that stalls the driver alone, and every task takes time. It knows nothing of connections, so it could not find the link
that stayed dead after a partition healed (9c871d6). Links here always mend.

## Where the checks were wrong

Each was replaced and handed to someone else for review, who found our replacements of the first two too loose.

- **Pause.** It demanded "paused" 0.35 s after a death, where two machines took turns. It now needs too few machines for
  30 s, and too few even counting those that died in the last 12.
- **Corruption.** It blamed a node for acknowledging round 8 after a bit of round 2 had flipped unread. A corrupted file
  now counts as it was, its unsynced bytes from its next sync, until the node restarts. Repair is checked on the real bytes.
- **A lost store.** Three nodes that had just joined, alone with an empty store, were blamed for not knowing a job. Nothing
  can tell that from a new cluster. Where the store can be lost it now answers only while most hosts are up, as ours does.
  With somebody else's etcd, lost while most nodes are down, a job can be denied until one of its witnesses is back.
- A job that waited, as it said, for ended jobs to be forgotten was blamed for waiting. Clients now forget them, and
  then it must finish. The fenced store stayed down for ever once all who backed it had left in good order.
- Freezes that overlapped added up and outlasted the calm; idle memory was weighed while a duplicate was still on its way.

## The planted bugs

| Bug | First seed that catches it | As |
|---|---|---|
| Acknowledge before the sync | 1 | a round was shown that is on one machine |
| Report before the commit | 13 | a round was taken back |
| Use a stale multiplier | 1 | a report differs from `Lockstep`'s |
| Count a wiped replica | 3,163 | a round was shown that is on one machine |

At first the last was caught only as a job that hangs, since the check credited a wiped disk for ever with what it had
held. The credit now ends, for rounds not yet judged, once the leader has let the node back in (cc1fe01). It is still
rare, probably because a wiped holder soon fetches its copy again. The switches exist only in test builds.

## The cheap test of scale

`seamline-sim time` runs the real protocol on hundreds of simulated one-core machines, with the main job's 611,524 tiles
and declared needs, 40 ms a tile, and small records. It shows waiting, balance and the leader's load. It says nothing of
bandwidth or the solver, and its tiles are more alike than real ones: a job of short rounds that takes 1.03 times the
ideal here was far slower on real machines. Simulated seconds, one run each, at b5352a8:

| Trial | Time | Against | Leader's packets in, a second |
|---|---|---|---|
| 25 machines, 50000 x 50000 | 73.7 | 1.01 times the ideal | 115 |
| 400 machines, the main job | 73.5 | 1.01 times the ideal | 1,450 |
| The same, one machine ten times slower | 73.9 | 1.01 times that | 1,460 |
| 1,000 uneven machines, freezes, ten kills with the leader | 40.7 | 1.18 times the ideal; longest silence 8.6 s | 2,406 |
| 1,000 machines, 50 rounds with almost no work | 2.4 | 48 ms a round | 5,981, and half a real core |
| 64 machines, 400 rounds of half a second | 202.2 | 1.03 times the ideal | 2,289 |
| The same, each frozen 2 s once in 100 s | 230.9 | 1.14 times that | 2,212 |
| The same with a barrier: calm, and frozen | 231.3, 864.8 | 3.74 times its calm run | 1,614, 530 |

We take the 8.6 s to be the failure timeout, twice: once to give up the leader, and once for its successor to give up waiting
for nodes that are frozen or dead. While there is no leader every node reads the store twice a second.

## The hundred thousand again, on the finished engine

`seamline-sim sweep 100000` at 9c3314d: **7 seeds fail**, none of them among the first 40,000. All of 10,000 [with a roster](the-small-side.md) pass, from 8,000,020,000.
No seed gave a wrong bit. They were found after the last check on machines had begun, and are not mended.

| Seeds | What happens |
|---|---|
| 46603, 51518, 92533 | A node of 1.5 to 5 MB holds 7 to 36% more memory than it may, for a moment at least. The cause is not known |
| 44815, 58089 | A node ends some 10 KB above the idle allowance |
| 50768 | With `--replicas 1`, a new leader takes a shard for lost a moment before its holder joins. The job then stands still, and says that it runs |
| 79549 | A store **without a roster** loses all its data as four new nodes join. One of those leads, and takes a confirmed job for a new one. Only a user's own etcd has no roster, and we [trust that to keep its data](../docs/guarantees.md#where-the-promises-end) |
