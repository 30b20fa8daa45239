# Gradients and weights: large sums, large verdicts, dense state
<!-- The cluster: How a runtime made for small tallies carries large sums and dense state -->

**The problem.** The runtime was built for labeling: a tally of a few hundred bytes, a verdict smaller still, tiles that sleep and keep little.
Learning wants a gradient of 10,000 to 50,000 wide integers from every tile in every round, sends weights as large back, and keeps hundreds of
bytes a pixel. As it stood, each gradient would have been logged three times for each shard and sent to the leader by all three holders: on 96
machines, 9,000 messages of 80 kB a round. Each directive would have been in every log entry, and every verdict in etcd and on every node for good.

## Sums are never saved
| Option | Why not, or why |
|---|---|
| In the mark, from one holder only | Still one for each shard, and still in the log |
| A tree of tiles that add up their neighbours' borders | Needs no new mechanism, but borders are logged, and each level costs a round of lag |
| **One total from each node, straight to the leader** | Built (d06de54) |

The other two were argued away. The difficulty is to count each shard once while shards move, since a total cannot be taken apart. So runners keep
each shard's sums until the round is saved, the leader drops a total that overlaps what it has, and asks for exactly the rest. A total carries its
shards' digests, which ties it to the records that were saved. A new runner loads its log only up to the frontier, and gets the sums by running on from there.

## Ledgers shed
Replay now reads directives from the ledger. A memo holds only its own round's part of the optimiser's history, and the judge is given the last few
(`Needs::older_memos`); the first wish had been a memo of 1 to 5 MB. We meant to drop only old memos. That saves two thirds, and a year of nightly jobs
would still have filled etcd. So a round sheds both once no replay can need it. The price is that a job which loses every copy of a shard must be
*judged* again as well as run again, and starts over if the leader changes meanwhile.

## The lag that freezes need
`seamline-sim time --nodes 96 --side 1024 --rounds 60 --learning LAG --tile-micros T [--freezes]`, one seed. Time with each machine frozen for 2 s once
in 200 rounds, against the time without:

| A round takes | Lag 2 | Lag 4 | Lag 8 |
|---|---|---|---|
| 0.9 s | 1.41 | 1.03 | 1.05 |
| 0.45 s | 2.5 | 1.65 | 1.16 |

The rounds that others can run ahead, one less than the lag, must outlast a freeze. Nothing else can hide one, since only the frozen machine has the
states. The same model took 7.0 times as long on 12 machines. The simulator leaves out bandwidth; real machines did worse.

## What 64 real machines showed
`learn scenes:12x1024x1024,seed=5 --labels 180`, on shared one-core machines, one run after each change. A round took about 4 s with cores 40% idle, and 3.0 s in the end.

- **Moving shards stalled the job.** A taker could be given four rounds of replay, which suits a window of 16 and is all of a window of 4. Worse, a shard that
  had just saved its states looked cheapest to move, though a new runner loads nothing beyond the frontier and so replays the most. With `--hard` on 24
  simulated machines the job went from 2.48 to 1.26 times the ideal, and its longest silence from 16 to 1.9 s.
- **Dense tiles were lent,** at 14 MB/s a node. Without loans the round was no shorter, but a run with lag 12 showed 2 MB/s and 8% idle.
- **A fifth of each core went to small packets.** Reports, syncs and records now gather for an eighth of a round. In the simulator that cut a worker's
  reports and syncs to a third. We did not measure it alone on machines.

## Disk
The simulator's new jobs overflowed a disk with snapshots from beyond the frontier, which cannot be folded. Admitting a whole window of them refused the
40-gigapixel job, and admitting them for learning alone left the same overflow in crowded clusters. Now admission counts two rounds' snapshots, and a tight disk leaves later entries
with their runner. Disk is still admitted as a sum over nodes.

## What is still weak
- The leader takes one total from every node and sends every node the verdict, some 20 bytes a weight a node a round. Beyond a few hundred nodes both want a tree.
- Folding a log reads and writes each snapshot once more, on the protocol's thread.
- Snapshots and sums are most of the traffic, and nothing makes them smaller on a slow link.
  At 10 Mbit/s they fill it, and live machines have been taken for dead.

At 5fed92e, 20,000 seeds kept every promise: 9,000 from 0, 4,000 each from 1 and 2 billion, and 3,000 from 4 billion.
