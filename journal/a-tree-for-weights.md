# A tree for weights and gradients
<!-- The cluster: How large decisions stay out of etcd, and are still durable -->

**The problem.** Learning was a star. The leader took a gradient from every node, put each round's weights into etcd, and sent them
to every node. One value in etcd capped a model at 80,000 weights, and the ledger had to *shed* old weights again, in etcd and in
every mirror, which gave each round two forms.

## Decisions leave the ledger
The ledger now has only a round's report and digest. The controller's state and the directive are its *body*, which every node
keeps for as many rounds as a replay can need.

| Where a body lives | |
|---|---|
| In the store of uploaded blobs, with its hash in the ledger | Not built. That store keeps three copies of things that are read seldom, and every node needs every body at once |
| Nowhere for sure, since a job can always be decided again | Not built. A power cut at the wrong moment would send a night's training back to round 0 |
| **On every node's disk. The round is committed once two machines of three replicas have it** | Built |

A body is a pure function of the job, so it can be sent before it is committed, and any copy will do. It carries its round's
digest, so that one from a run on a changed input is never used. The same store now serves a job that is decided again after
a rewind, whose directives used to travel in the view. Shedding is gone.

The price is one more sync and report between a decision and its commit, which a lag of two rounds or more hides.

One mistake was found by reading, before any test. The leader dropped a shard's older marks as soon as it had decided a round.
With decided rounds waiting for their bodies, a job could be cancelled at a round whose marks were gone, and its copies would have
seemed to differ from it. Seed 1003000419 found another: an archived job that had been made again dropped its bodies, and the leader
took that for their loss, and rewound it for ever.

## The tree is only the quick way
Nodes form a heap with eight children each, which each works out from its own view. Bodies go down it, and sums come up a second
one, of the job's runners. Nothing repairs a tree. A node that lacks a body asks a random node and then the leader, and a leader
that lacks some shards' sums asks their runners, as it always did. So a frozen or dead inner node costs its subtree a moment of
the old star, and the rule that counts each shard once has not changed.

The simulator's clusters are too small for a tree of eight, so its seeds now use one, two or three children.

## Measured
These are **simulated**, with `seamline-sim time --nodes N --side 1024 --rounds 30 --tile-micros 12000 --learning 4`, one seed.
Decisions have their real 120 KB there, but gradients only a hundredth of their size, so the way up is not measured.

| Nodes | Seconds: star, tree | The leader sends in a round, MB | etcd is written in a round, KB |
|---|---|---|---|
| 12 | 94.3, 94.4 | 1.5, 1.1 | 120, 0.6 |
| 96 | 12.5, 12.5 | 11.5, 1.1 | 120, 0.4 |
| 400 | 16.5, 3.3 | 48, 1.2 | 120, 0.4 |

So 96 simulated nodes were 7.5 times as fast as 12 even with the star, while real ones were 3.0 to 4.9 times. The tree leaves a tenth of the
leader's bytes there, but the simulator cannot say whether those were what held the real machines back.
