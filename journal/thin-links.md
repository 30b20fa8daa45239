# Thin links, and clients that ask for too much
<!-- The cluster: Why two thirds of the traffic were repeats, and how to limit what a client holds -->

## The problem
On a link of 10 Mbit/s, a learning job of 2.4 s took 275 s and sent 312 MB for 3.5 MB of borders, and the lead kept changing hands. We blamed the snapshots, and
meant to make them adapt to the link. First we wrote `benches/thin_links.py`, and counted the bytes of each kind of message:

| Four nodes on one link, MB | Snapshots | Other entries | Answers to holders that asked | All else |
|---|---|---|---|---|
| Before | 73 | 17 | **226** | 4 |
| After | 73 | 17 | 0 | 3 |

So two thirds of the traffic were **repeats**. A link dropped a second message about the same round, but an answer holds several rounds and was known only by its
first. And a holder that had waited for a few seconds asked somebody else, while the first answer stood in a queue of a minute. Now an answer ends before any entry that
is on its way, and a source with the entry in its queue says so, and is the next to be asked.

## Heartbeats
They had a connection of their own, which helps in the socket and not on the wire: every connection crosses the link's one queue, etcd's too, and TCP fills it.

| Option | Why not |
|---|---|
| Mark control packets for priority | A token bucket ignores the mark, and so do most networks |
| BBR on the bulk connections | It is not on every kernel, and keeps four packets in flight on each of tens of connections |
| Longer timeouts | Every real failure would pay |
| **A window that follows the delay** | |

Only the last was built. A node has in flight what it was lately seen to deliver in 100 ms plus the bare round trip, over each link and over all
(`protocol/link/window.rs`). It is in the protocol, so the simulator runs it. A late packet only narrows a window and a prompt one only widens it; on paper, a rule that
doubled after every prompt round trip ratcheted up with each burst into an empty queue. No peer gets more than half of the shared window, and a flight stops counting
after 400 ms, so that frozen peers hold up nobody.

| `thin_links.py --seed 9 --runs 1 --goals learn`, debug builds on a busy host | Before | After |
|---|---|---|
| `--shared --nodes 4` | stopped after 300 s at round 11, with 16 new leaders | **89 s**, 105 MB, no new leader |
| The same with `--queue-ms 50` | 253 s, 306 MB | |
| 8 nodes with a link each | 14 s with cubic; 24 and 26 s with BBR | 18 s with cubic |

The shared link is now busy for 95% of the time, and with nothing twice. With a link each we could not reproduce the trouble on 8 or 32 nodes, before or after.

## Snapshots do not adapt
They are still 70% of learning's traffic. To skip one when the link is thin looked easy, and is not safe: a holder's log may be pieced together from two runners, and if
each skipped where the other saved, it has no snapshot within the rounds whose directives are still kept. Every schedule that all runners share has the same cost in the long
run, one snapshot in 32 rounds, so skipping would only have flattered short benchmarks. What would work is a longer period that the leader commits to the ledger, with the
memory for more directives admitted. We did not build it.

## Clients
A viewer could ask for one large tile 1,024 times in a request, and the node's limit counted only what came in, and only until its handler returned. The mistake was to tie
a share of memory to the *request*. It now goes with the *bytes*: a body or an answer owns its share, so it is held by a socket whose reader has stopped, and by the
protocol after its client has gone. One type of quota, of which a user gets half, replaced two semaphores and a lock. Connections are no longer refused at a limit,
which let a stranger keep out peers; the oldest idle one is closed. `tests/cluster/test_greed.py` fails three times of three on the old code.
