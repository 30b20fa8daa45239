# What a saved round consists of
<!-- The cluster: What must be on disk before a client may see a round -->

**The problem.** A client may see a round only once the job could resume from it after any crash that spares a majority
of each shard's replicas. Saving everything that a tile has is out of the question: a tile's record is about 14 KB, but
its state can be 900 KB in a huge model and tens of megabytes in a small one, and hard jobs run hundreds of rounds.

None of the alternatives on this page was built. They were weighed on paper; what was wrong with the design that was
built is at the end.

## A log for each shard

A shard's round is one **entry**: the records of its tiles that were awake, and the borders from other shards that
changed. With the borders that it *read* in its own log, a shard can be restored without asking a neighbour anything.
The price is that an entry can only be sealed when the neighbours have done the round too, so a node that dies loses
the shards that were waiting. In the simulated full job, ten kills and all the freezes together add 1% to the work.

States are left out. A restore runs again just those steps that lead to a state which the log lacks, and checks each
against the logged record. Now and then an entry is a **snapshot** and carries the states. *When* is a pure function of
the log (32 rounds or a budget of bytes; a quarter of the shards in any one round). Timing would be the natural trigger,
but then two nodes could make different entries under one name, and a log pieced together from both could lack a state
that its later part takes for granted. As it is, any copy of an entry is as good as any other.

## Who says that it is durable

| Option | Why not |
|---|---|
| Holders acknowledge to the runner, which tells the leader | A wiped holder's old acknowledgement lives on in the runner. An ended job has no runner, so repair needs a second path |
| Each node sends the leader one merged tally | Shards move and are run twice, so sums from different nodes overlap |
| **Holders tell the leader themselves** | Three reports of each mark in place of one |

A holder reports, within a session that belongs to one life of its process, how far each copy reaches on its disk, and
each **mark** that changed: a chained digest, a tally, and a *balance*. The balance is the hashes of the borders that the
shard told, less those that it heard. It sums to zero over a job unless some neighbour used a record other than the one
that was saved, which is the one way in which a changed input could get past the digests. A shard that sleeps has the
same mark as before and costs the leader a few bytes.

The leader judges a round when a majority of every shard's holders have it. The verdict and the sum of the digests go
into the store, then to every node's disk, and clients see the round when most nodes have that. So the store can be lost
without taking back anything that a client saw.

## Getting it there

An entry is pushed once, and whoever lacks one asks, again and again. On a slow link, resending on a timer would fill the
link with duplicates. So a link never resends; it only knows which messages are still in flight, and drops a repeat of
those. Five real nodes sharing a loopback capped at 50 Mbit/s (`tc tbf`; `mosaic:1536x1536 --tile 32 --tolerance 0
--max-rounds 8`, d780845, one run) took 20.5 s against 6.3 s uncapped, with the same digest. That is just the time for the
128 MB that crossed the link, of which the protocol counted 114 MB for the job; uncapped it counted 135 MB. No node was
taken for dead, and none used more than 118 MB of memory.

## Cleaning up

Holders **fold** their own logs, up to a saved snapshot, into one entry with the last records, the states and the best
round's outputs. Nothing crosses the network for this. A short log is left alone, because as long as the neighbours' logs
go back to round 0, a shard that has lost every copy is made again by itself from their entries. The main job ends before
it ever folds. Once they are folded, such a loss **rewinds** the whole job. Either way the digest is checked before any
output is served, and the report says so.

All of a node's logs share one series of segment files, so one sync serves all that came since the last. A node with 32
shards and rounds of half a second still did 145 syncs and 200 reports a second (simulated, 16 nodes); letting both
gather for 25 ms while the node has computing to do made that 40 each.

Admission counts the worst data: `1.125 x (record + state + output + max(2 x record, state / 4))` for each copy of a
tile. On 400 disks of 8 GiB that caps a tile's state at about 16 bytes a pixel. The solver had 24 at the time, and came
down to 14.

## What the simulator found

The first build passed 959 of its first 1,000 seeds. Among the mistakes, in that build and in later ones:

- A failed job cleared its shards' *lost* flags, and a fetch then got outputs recomputed from a changed input. Outputs
  now need a positive check, not the absence of a flag.
- A holder put a recomputed beginning under a true end, and served it. Entries now name their parent's digest.
- A job that was done became *failed* when lost results could not be made again. An ending is final.
- A rewind threw away the old copies, though they were irreplaceable if the input had changed. They now stay until the
  new run has caught up.
- A fetch of an older best round made an ended job fold down to that round, which deleted its result.
- A read that failed was taken for damage, so a passing error on two nodes could destroy a saved round (found by reading).

One finding was the check's own: a holder whose old entry rots unseen goes on acknowledging new ones. Nothing short of
reading the whole log before each acknowledgement could prevent that. A slow scrub finds and repairs it.
