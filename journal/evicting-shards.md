# Evicting shards
<!-- The cluster: How a country fits on a fleet that has a tenth of its size in memory -->

**The problem.** Admission set about 60 kB aside for every tile, for the whole job, with data or without. The frame of the United States at 1 m has 50.9 million tiles, so it demanded 863 nodes of 6 GiB, in 308,034 shards.
Near that limit a node served the shards' claims before its second thread, and ran at exactly one core in silence. When a third of such nodes were killed, the job paused and every survivor dropped its shards.

Yet most of a job's tiles are done after round 1, and with a store every one of them is in its shard's log within a second.

## Where a finished shard goes
| Option | Why not, or why |
|---|---|
| Lower the claims, and let the existing spilling take the rest | No new mechanism. But each of 83 nodes would need about 20 GB of disk for what the store has already, and the node's threads stand still while it spills |
| Stop the runner, and restore it from its log when it wakes | A sleeping shard still has to tell its neighbours in every round that nothing has changed, so somebody would have to do that for it. A restore also solves every tile again whose state the log lacks |
| Evict each tile by itself | A seal adds up all tiles' partial sums and writes into the neighbours' inboxes, and an entry is read whole |
| **Keep the runner, and drop its tiles** | Chosen. The runner goes through quiet rounds as before. It keeps the states that its log lacks, so a reload solves nothing and reads no input |

The second question was when. To evict every sleeper at once would make memory follow the awake tiles most strictly, but the tree of tiles wakes a host in many shards in each of the next rounds, and each time the whole shard would come back.
So the tiles in memory are a cache. Threads and decoded input get their memory first, and shards are evicted only when the rest is three quarters full: sleepers first, and then those whose turn is last. The last quarter is for the logs that are being loaded.

A reload is no task, and holds no thread while the store answers. A shard that has been reloaded is not evicted again before it has been used, which is what rules out a livelock.
A reload waits for exactly the entries that the runner has made. If the store has lost one, the outbox notices that as it always has, and restarts the runner.

## What admission counts now
A shard claims 128 bytes a tile and 12 kB for its runner, whatever its data. A node must still hold one shard of the worst data with its entry, and that is what sets the number of shards.
The disk is counted for what cannot be evicted: states, the borders at the seams, and the shards at the rim of a node's area, which wait for another node and so have no entry yet.

| The country: 50.9 million tiles of 180 classes, as a dry run | Shards | Verdict |
|---|---|---|
| Before, on nodes of 6 GiB | 308,034 | It needs 863 nodes |
| 83 real nodes of 8 threads, `--memory 20GiB` and 8 GiB of disk | 65,536 | Admitted, with 112 GiB of their 1,349 claimed and no disk. 19 such nodes would do |
| Nodes of 18 GiB, which is the default on a machine of 24, and 50 GiB of disk | 73,986 | 5 would do. The worst shard makes it miss 65,536 |

Six nodes of two threads and 6 GiB had 51,000 tiles each, as in the test that showed the problem. Their workers' solvers took 112 to 164% of a core, on a machine with a load of 100, where they had taken exactly 100%. The job did not pause when the leader and a worker were killed, and got further 1.4 s later.
One node of 128 MiB labeled 40,000 tiles with reloads, to the digest of one process. No country has been solved, so what reloads cost in time is not known.

## Wrong guesses
- I expected the directive to wake every shard in round 17, when it first arrives. A default directive is encoded as nothing, so it does not.
- The first version evicted only down to the whole room. A full cache then left nothing for a brief job's task to overtake a long one, and a node that took over a dead node's shards loaded them one at a time.
- A shard that has just been sealed is the last in line, but is not durable for another second. It would have been spilled and then have stayed on the disk. Spilling now prefers the shards that cannot be evicted, and a spilled shard's file is deleted once its log is durable.
- The first version looked through all shards in memory for a victim, at every step of the node. The simulator does not count such time. A real node of 1,000 MiB with 32,768 shards spent three quarters of its protocol thread there, and made no progress. The shards that may go are now in an index. To prefer fewer shards, whose claims would leave that node more room, changed nothing: it could not have held a larger one of the worst data.
- That node then reloaded only seven shards a second. I had counted each log at its worst size, 64 MB where it had 9 kB, so one was asked for at a time. A runner now knows its log's length, and up to 32 more are on their way. That made it 95 a second.

## A job that solves is not paused
After an outage of the store, a job was shown as paused until it had saved another round, since [a willingness to try is no evidence](a-pause-for-lost-input.md). For a country that is the rest of the hour. A long job has now also resumed if it still finishes tiles 4 s after it was placed, by when a vain attempt has failed.

A waiting client got 410 `paused` events in seven minutes, because each of the store's errors names another object. To keep the first error of an outage would have hidden a change from "away" to "keys refused", and the nodes would still have differed. So a reason is compared without its paths and numbers, and each cause is told once.

## What is left
- A node reads at most 64 MB of logs at a time, which is three shards of a country. A round that wakes most evicted shards will wait for that.
- A shard that waits for a neighbour has a draft in the store, and could be evicted too. Then no disk would be needed for the rim.
- Every shard still has a line in the index about once in twelve rounds, and a mark at the leader. Ranges of quiet shards were not built: at 32,768 shards the leader took 14% of a core.
- The worst tile is the one that hosts the whole tree, and every tile of a shard is counted like it. A bound for each tile would allow larger shards.
- G2, Q14 and C401 concern clusters without a store, or one tile's workspace, and stay open. So does the refusal of new jobs when a small core node limits the room for records.
