# etcd under the leader: seats, and a store that can be lost
<!-- The cluster: Who commits, and what happens when it or its store is lost -->

**The problem.** The leader is one key of etcd, and every commit compares it. So the cluster is exactly as sound and as
available as its store, and the store runs on machines that die. Three things were asked of it: no acknowledged write
may vanish unnoticed when a member returns on an old disk; a dead member's seat must move; and a store that has lost its
quorum for good must be replaced without an operator, and without ever leaving two stores that both commit.

All figures are from one shared 32-core host at a load of 20 to 100, on loopback, with etcd 3.4.23. None of this page
was measured over a real network.

## The third demand contradicts the usual way to run etcd

From the survivors' side, two members that are gone for good look exactly like two that are working behind a partition.
With seven machines split three against four, the three may have the leader, the quorum and enough room for every
replica. If the four may found a new store, something must stop the three, and etcd will not.

| Option | Why not, or why |
|---|---|
| Leave it to an operator | Safe and simple. But two given machines of 400 are then a single point of failure |
| Found a new store after a timeout | Two stores, in the partition above |
| Only when the old members' nodes say that their data is gone | Safe, but a destroyed machine says nothing |
| Take a refused connection as proof of death | A firewall that rejects gives the same error |
| Have a majority confirm every commit | Needs no clock, but it is a second consensus protocol on top of the first |
| **A lease from a majority of the machines** | Built. It needs only monotonic clocks that run at about the same rate |

The others were argued away, not built. The rule is one sentence: *a node pledges itself to one store at a time, for
5 s, and a store is used only while a majority's pledges are less than 4 s old.* The lease is checked after etcd has
answered, so a node that is frozen in between acknowledges nothing. What made the design small was seeing that
**founding needs no agreement at all**: anybody may found a store, the greater generation wins, and a needless one never
gets a lease. The first store of a cluster is the same case with the seeds as the majority.

**A majority of what?** Of all machines would mean 1,000 pledges for each lease, and a cluster that had shrunk from seven
to three one machine at a time would stop for no reason. So there is a *roster* of at most 21 machines that follows the
cluster. While it changes, both the old and the new one must give their majority. Every other node borrows what is left
of a roster node's lease, with one request every two seconds.

**The price.** If more than half of the roster fails at once, jobs pause, though three machines and etcd's quorum may
live. Plain etcd would have gone on in some of those cases. It would also have stopped for good whenever two seats were
among the dead, which is likelier for any loss of less than half.

## Seats

- **A ticket instead of an identity.** A node offers a random number, a seat is given to that number, and the number
  starts one empty member once. It lives only in memory. So a wiped node cannot start a voter by following a charter
  that it has just been told, which a design by etcd's member ids would have allowed if the learner had been promoted
  meanwhile.
- **Stopped members are replaced, never restarted,** while a quorum lives. This is cheap enough (about 1 s) that nothing
  tries to tell a good disk from an old one.
- **Restart in place** only after 2.5 s without a quorum, with word from a majority, and if the disk knows the present
  voters. A disk from the store's first second believes that it is the only member, and would have been a quorum by
  itself.
- `--force-new-cluster` on the best surviving member could have replaced both restart in place and founding. It was not
  tried: every power cut would then cost the 10 s of a founding instead of 3.

| Five nodes, the store alone | Trials | Seconds |
|---|---|---|
| From nothing to three voters | 1 | 2.1 |
| A compare-and-put of 256 bytes | 1,000 | 0.002 median, 0.012 at the 99th percentile |
| A member frozen, until each client has written again | 12 x 5 clients | 1.03 median, 1.8 worst |
| A member killed, the same | 9 x 4 | 0.01 in three trials; otherwise 0.8 to 1.3 |
| A member killed, until another machine votes | 9 | 3.6 to 4.7 |
| A member's node restarted, until there are three voters again | 3 | 1.0 to 1.3 |
| Everything restarted, until a write | 3 | 3.0 |
| Two members gone for good, until a write to a new store | 3 | 10.7 to 10.8 |

These came from a throwaway test on the rig of `crates/node/src/etcd/tests/real.rs`. What a client of a job sees is
measured by `benches/failover.py`:

| Fault; seconds, median (worst) | `cluster up` | Longest silence | Until `paused` |
| --- | --- | --- | --- |
| none | 2.9 (3.0) | 0.1 (0.1) |  |
| a worker is killed | 2.9 (3.0) | 4.1 (4.1) |  |
| a worker with a seat is frozen | 3.0 (3.1) | 3.1 (3.1) |  |
| the leader is killed | 2.7 (2.7) | 4.1 (4.1) |  |
| the leader is killed and restarted | 2.8 (2.9) | 4.1 (4.1) |  |
| all are killed and restarted | 3.0 (3.1) | 6.7 (7.3) |  |
| two seats are gone for good | 3.0 (3.2) | 15.0 (15.1) |  |
| three down until the pause, one seat among them | 3.0 (3.2) | 3.0 (4.1) | 4.0 (4.0) |
| three down until the pause, all with seats | 2.7 (2.9) | 19.2 (19.3) | 12.9 (13.0) |

Three runs each (`--seed 274264`), shortly before 9c871d6. Most of each silence is the
protocol's 4 s failure timeout; the store's own second is hidden inside it.

`cluster up` took 4.5 s for 400 nodes and 12 s for 1,000 (one run each). Idle among 1,000, each etcd used 2% of a core,
a roster node 2%, any other node 0.2% and the leader 21%. When the leader of 1,000 was killed, rounds went on after 7.5 s,
and meanwhile each remaining member used a third of a core, since every node reads the leader's key.

## The client

`etcd-client` needs `protoc` to build, and a dependency's build script cannot be handed a vendored one without settings
outside the manifest. We make seven kinds of call, so they go through the JSON gateway that every member serves, with the
HTTP library that we already had: 2 ms a transaction, where the earlier study had 3 ms from Python.

A fixed time limit was the first idea and is wrong twice: it would fail every commit on a slow disk, and a proposal sent
on to a leader that then freezes is dropped in silence by a member that is perfectly well. So a call has 8 s, but while it is
out the member is asked for its status, and the call is given up when the member is silent, leaderless or in a new term.

## What failed

- **Idle nodes at random.** Nodes outside the roster first called "about every tenth time". Of 1,000, the last heard of
  the three seats after 34 s, and after a founding some had not within 60 s. Calling when one's news is old made that 8
  and 18 s. They then took a lease only when they needed one, and `cluster up --nodes 1000` never returned: it waited for
  a moment at which all had one. Now they always hold one, which also removed a flag.
- **A keeper that had removed itself** stayed keeper, in the model, and the seat was never filled.
- **The test relay** read `/proc/net/tcp` for each connection, 10 ms or more. Greetings timed out, each timeout made a
  new connection, and the relay never caught up. The relay was mended, but the collapse was ours too: nodes killed their
  own healthy etcd for not answering at its *advertised* address, and no limit ever grew. They now watch it locally, and
  give more time after a failure.
- **A client stayed with a leader that was cut off**, since that node "had a leader", and showed a pause while the job
  ran to its end elsewhere. The tests saw it only on two cores, and only because each must prove that its last fault
  came before the job's last round. A paused client now looks for a leader that hears more nodes.
- **Leaving cost as much as dying.** A leader that left simply exited, and the others waited out their 4 s. And a keeper
  that sent a step to an etcd leader which had just been removed waited 4 s more, under the very kind of fixed limit that
  the client avoids. One node took 11 s to leave. The leader now names an heir in its key, which took over 12 ms later,
  and the keeper's calls are watched like any other.
- **A leader that woke from a freeze refused a request by its old state** ("has not ended", of a job that had). Answers
  waited for the store to confirm the leader, but refusals did not. Now they do.
- **The tests' job shrank under them.** The solver grew five times faster within the hour, until the job was over in a
  second and the proof that a fault had landed began to fail. The job was enlarged; the proof stayed.

## Can the tests fail?

The decisions are pure, and 300 seeds of kills, wipes and partitions check after every act of every node that no two
stores are under lease. Five mistakes were put in by hand, one at a time: a lease from any one pledge, a pledge that does
not bind, forgetting the former roster, founding without a majority, and restarting in place while a quorum lives. The
random test caught the first four, and the transcript of a rejoining the fifth.

**Not covered by the fence:** a majority of the roster that has lost its disks, or has old ones, while it is cut off from
everybody who remembers. To those nodes it is the cluster's first day. The fence also does not keep a new store from lacking what
the old one confirmed: that took [four more fixes](the-small-side.md).

## A tiny job's wait for a new leader
With three core nodes, a worker and a store that takes 100 ms, a tiny job that needs 0.7 s took 0.85 to 1.95 s when the leader had just been killed (four tries), and 5.1 s when it had just been frozen (two). No other job ran, and the machine had a load of 100. Nothing was changed for that. Cut links, and the same beside a huge job, have yet to be measured.
