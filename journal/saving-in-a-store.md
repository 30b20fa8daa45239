# Saving in a store, and workers that hold nothing
<!-- The cluster: Where do rounds and results go when most machines may vanish at once? -->

**The problem.** Every node was a replica of something. With a third of the machines lost at once, one shard in 27 loses all three copies, and a folded log cannot be made again without its neighbours' past, so the whole job was rewound.
Keeping the copies on five core nodes does not help at scale: 100 GB of records three times over do not fit five disks of 8 GiB. The runner also kept, spilled and repeated its own entries, every replica polled its runner
every 2 s, and the choice of replicas was woven into the choice of runners.

**The line.** A runner now says "save this entry" and "load this log", and may be dropped right after. The leader learns which rounds are durable, and their marks. Nothing that computes or schedules knows where entries go.

## With a store

The design is for 400 nodes, and a store with 100 ms a request and 5,500 requests a second, which the input needs too.

| Option | For | Against |
|---|---|---|
| An object for each entry, named by job, shard and round | No index at all | Shards times rounds PUTs, mostly tiny. A sleeping shard must write, or absence is ambiguous. A new leader must list and read everything for the marks |
| Packs, and a manifest for each round | Few objects | A finished batch is not durable until the slowest shard has ended the round |
| Packs that point back to the shard's last one | The leader writes nothing | Loading a log is a chain of round trips, and a new leader still needs the heads |
| A small object store on the core nodes, so that there is one path | One repair loop for everything | The importer, one process with `--state` and all old disks need the segments as they are. It would be a second path, and not the only one |
| **Packs, and an index that the leader writes all the time** | An entry is durable after two PUTs, whatever its neighbours do. A sleeping shard costs one line and no object. A log is loaded in one round of ranged GETs | The leader is on the path, with one PUT at a time |

- A node packs all that it has made since its last PUT, up to 8 MB. It pauses for 2 ms times the number of writers, so the whole cluster stays near 500 PUTs a second.
- Pages of the index are numbered and only ever created, so a deposed leader cannot overwrite one. Every 16 to 256 pages one is whole, and a new leader reads from the last such. Each node first proves that the store refuses to create an object twice.
- Results have pure names, from the job, its ending and the shard. All nodes make them in the background. A fetch does not wait for that: until then it reads the logs, each through one node that keeps it for a while.
- One collector deletes. [What it relies on](what-may-be-deleted.md#the-clusters-store) holds even for a deposed leader.

## Without a store

Replicas are core nodes. An entry is pushed once. If its round is not saved soon, the outbox offers it, and the answer tells both sides who lacks what. So nobody polls.

One loop chooses the holders of logs and of results, and looks at a job only when a node or a copy has changed. It replaced the replicas' part of the placement, the archive's own repair, and the *clearing*, which closed [A62](bugs/A62-a-pause-for-disk-that-outlasts-a-partition.md).

## What it gives

`seamline-sim time --watershed --tile-micros 150000 --core 5 --store`: 400 simulated one-core nodes, 40 gigapixels, and 100 ms a request. Records are a toy's, so this says nothing of bandwidth. Each was run once.

| | Time | Ideal | Work done | PUTs | GETs of saved data |
|---|---|---|---|---|---|
| Undisturbed | 45.2 s | 40.4 s | 100% | 15,521, or 343 a second | 172 |
| `--lost-workers 132`, halfway | 62.6 s | 50.3 s on what is left | 111% | 16,536 | 6,845 |

No round was lost, and nothing was rewound. About 4 s of the difference pass before the workers are given up. The 11% are rounds of the lost shards that had not been sealed.

## Drafts: work that waits for its neighbours

An entry needs the neighbours' borders. In a job whose round 1 takes minutes, a finished shard often waits that long, and was lost with its worker.

| Option | Why not, or why |
|---|---|
| Log the two halves of a round as two entries | Nothing is written twice, but every round of every job gets twice the lines, and the format of all logs changes |
| Order the work so that neighbours finish together | The tree of tiles gives shards far neighbours, and machines differ twofold |
| **After 4 s of waiting, put the tiles' steps under the shard's name** | No index, no message and no promise. The successor asks for it while it loads the log, and takes it if it follows that log's digest |

`seamline-sim time --watershed --tile-micros 250000 --core 3 --store --nodes 24 --side 100000`, once each:

| | Undisturbed | Its PUTs | With `--lost-workers 8` | Work done then |
|---|---|---|---|---|
| Without drafts | 287.3 s | 2,573 | 414.3 s | 113% |
| With them | 287.0 s | 3,150 | 365.3 s | 101% |

Later, with `--nodes 27` and workers that return after 15 s, the undisturbed job took 303.1 s. With all 24 workers lost it took 332.5 s and 103% of the work, and with the leader killed 308.5 s and 100%.

I had also meant to log the tiles' states, to spare a successor their replay. Counting showed that to be useless. On a watershed of 16384², only 16 of 4,096 tiles keep a state after round 1. In round 7, 223 do, and those are 390 kB each, twenty times their records.

## Fetching from the runners' memory

On 400 real nodes, publishing took 30 s of 83, and some 70,000 requests. Each shard's log was read back entry by entry, through a node drawn by lot, though its runner had held the outputs a moment before. Of a log's bytes, 64% are borders, 16% borders received and 18% outputs.

A runner now leaves its outputs with its node's reader, which shares their memory, and a fetch goes to the shard's last runner. The leader's listing still decides: outputs are used only if their log has the listed digest. The results are made from the same memory. A traced run on nine nodes read no pack at all. Writing outputs to packs of their own would have saved four fifths of the bytes, and no request.

At 260 gigapixels that leaves about 20 kB of log for each of 4 million tiles, or 80 GB, in at most 500 PUTs a second. The borders are the dual solution, so no layout makes that much smaller.

## Uploads

An upload is named by its content, so in a store a late DELETE could remove one that has been put again. Names with generations would take a listing before every read, on the path of every small job. So uploads are still confirmed by the core nodes' disks, and each is then copied under its *job's* name, which never returns. A node that no peer can give a blob reads that copy. This deletes no code, since clusters without a store need all of it.

## What was not done

- **Rewinds stay**, as the last resort. No loss of workers causes one, and nothing does while the store is intact. But if every core copy of a folded log is destroyed, or the store loses an object, only a run from round 0 can make it again.
  The alternatives are to fail the job, or never to fold, which makes the disk grow with the rounds.
- **Decisions' bodies stay on the nodes' disks.** Every node has them, they can be computed again, and the store would add a request to each round of learning.
- The store is not scrubbed. Damage is found when it is read.

## What went wrong

- With one replica on a node that kept restarting, a job never advanced. The old placement had hidden that, by moving the replica with the runner. Such a node is now unfit for copies.
- After a node's files had been away, it went on appending to its open segment at offsets that were no longer true, and compacted its only result into it. A segment is now closed when any file goes missing or returns.
- The first version paused a job in the store when one of three core nodes was away, as it does one on disks. A majority is enough there. Real processes showed that, since the referee demanded the same wrong pause.
- A message that was withdrawn for a dead peer stayed in memory for the sake of its last byte.
- A bucket that was away for 58 ms cost four shards their saved rounds (seed 32200002438). Their packs seemed to be missing, and the store's id, which was read to check that, was back already. The object is now read once more after the id.

## The rewinds that remain

We went through them once more, to remove any that could go. None could: each stands where the job would otherwise fail, or wait for ever. They are now one enum, `Rewind`, and each is logged, which two were not.

| Cause | Why nothing local will do |
|---|---|
| Every copy of an archived result is gone | Its neighbours' borders went with the logs |
| Every copy of a shard's log is gone, and its neighbours' are folded | The same. To keep all borders would make logs grow with every round |
| Every copy of a large decision is gone | It was made of sums that are never saved |
| Damage or a recovery has left a ledger behind its folded logs | No digest vouches for those logs |
| The leader changes while a rewound run's large decisions are made again | This one could go, if that progress were committed. It needs a rewind first, so we left it |
