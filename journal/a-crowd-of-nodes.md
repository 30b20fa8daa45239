# A crowd of nodes, and links that stay dead
<!-- The cluster: Why an overloaded leader made more work for itself, and how to get round a dead link -->

**The problem.** With 1,000 nodes on one host, killing the leader and 20 more ended in a collapse, three times of three. The logs showed a leader that took live nodes
for dead, so the plan was to make it more patient. That was the smallest part. We gave the simulator a price for each packet (`seamline-sim time --crowding`),
raised it until the old code failed, and followed what still went wrong after each change.

| What fed the overload | What it is now |
|---|---|
| The whole view was built again for every answer to every node, until that node confirmed it | Encoded once, sent once, and only so much at a time |
| Every join went through all shards, and so did placement after every report | A join touches its own copies; placement is paced like the news |
| A link probed an unanswered peer four times a second, so a slow leader got more packets the slower it was | Probes and heartbeats back off. **This is what ended the simulated collapse** |
| A saturated leader had no time for its own shards, and the round waited for ever | The leader of more than 32 nodes runs none |
| All nodes watched the seat, and all tried to take it | 32 watch closely, and a new leader gets time to settle in |
| Many late nodes were buried, and finished jobs recomputed | When many are late the leader waits three times as long; a finished job waits 12 s more |

On 64 simulated nodes whose heartbeats alone take all the leader's time, with 3 killed, four seeds: before (3d87b7a), 5 or 6 were buried and the leader was
deposed each time; now 3 are, and it stays. **The job is no faster there** (116 to 131 s against 98 to 129), and half of the changes without the rest made it
worse: it never ended. On 200 nodes at `--crowding 45` the old code never ended, and the new took 58 s.

## Then TLS came
With certificates, 500 nodes on 8 cores never founded a store. We blamed the greetings and made them back off, which changed little. A profile showed P-384, the
library's default where we had meant P-256, at about 9 ms a connection. With that mended, 1,000 nodes on 32 cores came up, but in 120 s and after five stores.
Seeds now ask a crowd for a respite, and bystanders read the seat without pestering etcd about its health: one store and one leader within 7 s, in both of two runs.
In both, `cluster up` then gave up, because it wanted one survey in which all 1,000 answered within 1.5 s, 400 at a time. It now asks 64 at a time, and again only
those that were not ready. With that, 1,000 nodes came up in 23 s and [finished both jobs through kills](the-first-figures.md#1000-nodes), in the one run that we made.
The store was still replaced twice while the host was saturated, and the lead changed hands ten times after the first kills.

## Why the store was replaced
We put the nodes' logs on one time line, beside the host's load, the time of a sync, and etcd's time on a core and waiting for one. The disk, our first suspect, never
took over 0.2 s. There were two causes.

**The leader starved its own store.** The first store was replaced during `cluster up`, with the host 58% idle. One thread served the leader's sockets, its greetings and
its member's keeper, so that, as we read it, it lost its lease and the proof of a quorum behind a thousand handshakes. Meanwhile every node that missed the leader opened its own TLS connection to
etcd, and a call was given up, connection and all, if a status took 750 ms. Now the store has a thread of its own, nodes outside the roster read the seat through a node
within it, which makes one read for all who wait, and patience grows with each failure. These came together, so we do not know each one's part. The fence is unchanged.

**Niceness did nothing.** Linux shares the cores equally between *sessions*, and `cluster up` gave each node one. So etcd's node got a thousandth of the host, and etcd
waited nine seconds for each that it ran.

| 1,000 nodes on 32 cores: up, the mosaic, and the mosaic with 21 kills | Runs | Stores | Leaders (2 are needed) | The mosaic, s | With kills |
|---|---|---|---|---|---|
| Before (4bdf6dc) | 1 | 4 | 9 | 29 | 58 |
| One session for all | 1 | 4 | 6 | 23 | 25 |
| And solvers at niceness 19 | 1 | 3 | 6 | 18 | 16 |
| The store's changes; sessions only for the 21 seeds (91e543a) | 3 | 1 | 2 | 37, and **twice not in 180 s** | 27 |
| **The store's changes; one session, niceness 19** (0b14af6) | 3 | 1 | 2 | 16, 13, 12 | 23, 20, 19 |

The fourth row looked the cleverest: give the store's nodes a share each, and the rest one between them. In the run that ended, the store was indeed never late, but over 100 live nodes were
taken for dead. We think that the 21 favoured solvers, which borrow work when idle, took most of the cores; the other two runs left no logs. Niceness 19 for every node
was wrong too: on a machine of one core, a slow leader's own solver then stood still. So both apply only to more than 32 nodes on one host.

Still weak: early in a job, when every node opens its connections at once, 2, 2 and 17 live nodes were late enough to be taken for dead. They came back within seconds.

**What that short trial missed.** We chose by the mosaic alone. [The whole benchmark](the-first-figures.md#1000-nodes), run only on the final engine, kept one store through
every job. But it replaced the store during `cluster up` in two runs of three, and an empty round now takes 0.8 s where it took 0.24. The suspects for that are the shared
session, the niceness, the links' new windows and the roster's majorities. None was tried alone.

## A link that stays dead
Two workers that heard the leader but not each other held up their job in silence. We could have paused it with a reason, or moved shards apart, which takes a search
and may have no solution. Instead packets go by way of a third node. Only requests are watched, since whoever lacks data asks for it, so a healthy cluster pays
nothing. On 16 simulated nodes a job of 31 s takes 40 s with a tenth of the links dead, and 44 s with all of them but the leader's.

## A store that never started
A founding that failed on a full disk was given the 30 s meant for a slow start, and then repeated by the same machine. It now gets 10 s, and the next machine has its turn.

## Not mended: losing most of the roster at once
Three survivors of seven cannot tell four dead machines from four that are cut off, and those four may found a new store. Only one side may go on. To let the three
go on we would have to stop replacing a lost store without an operator, and two given machines are likelier to die than most of the roster.

## Live nodes that are taken for dead, tried again for 0.3.0
We could not reproduce the 49 live nodes that [were taken for dead](the-cost-of-a-round.md) in a first job, except by starving the whole cluster.

- In the simulator, 200 nodes at `--crowding 20` and at 45 began and finished a job with no node taken for dead.
- On a host with a load of about 200 on 32 cores, 200 real nodes did not come up in 100 s. A hundred did, with none taken for dead. Their job then paused, saying why: etcd had lost its quorum, and one member was killed for hanging.
  The next leader gave up 30 nodes that had not joined it within 4.5 s, and we stopped the job after 100 s. All those nodes shared one session's part of the processors, so that is a cluster without a machine, and we changed nothing for it.

A live node that is taken for dead costs time and no answer. A crowd on a quiet host has not been run since 0.2.0.
