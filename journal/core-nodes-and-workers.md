# Core nodes and workers
<!-- The cluster: What may a cluster count on a machine for, if it can be taken back? -->

**The problem.** Any node with etcd could vote, and any node could lead and hold copies. By arithmetic, taking back 30% of a fleet at once then costs the quorum one time in six, and each such loss needs an operator.

| Option | Why, or why not |
|---|---|
| Infer stability from a node's uptime | A spot machine's age says nothing about its next minute |
| Tell people to run their own etcd | It moves the votes, and leaves the lead and the copies where they were |
| A third role that never computes | `--threads 1` on a core node comes close, and small clusters need every core |
| **Two roles, stated by the launcher** | Chosen. The default is core, so a cluster without workers is what it was |

**Every count had to choose a side.** A leader that heard under half of the members called itself weak, so that others would try their luck; with 400 workers gone, that would have deposed a healthy leader again and again. A takeover waited up to 20 s for most of the last leader's nodes. A recovery waited for every survivor, for ever. All three now count core nodes alone. A takeover still gives workers one failure timeout to come, since to lead sooner would move their work.

**Workers keep a mirror of the records.** It is never the only copy, and nobody waits for it. But it lets a worker answer clients, and its watermark is one more witness against an etcd that has gone backwards.

**Forgetting.** A dead core node stays a member for an hour, because its disk may return. A worker is dropped after three failure timeouts, and is never among the addresses that nodes remember, so constant turnover makes no list grow.

**SIGTERM.** A worker goes through the same departure as a drained node, with a limit of 15 s, since the shortest notice that a cloud gives is 30. A core node still exits at once: it is expected back on its disk, and handing over its copies would turn every restart into a repair.

## The fleet on one quiet machine

`benches/fleet.py --store --nodes 3 --workers 24 --side 45056 --seed 417263` ran at b8e79d31 on 32 cores, with 1.23 gigapixels of 180 classes. All nodes and MinIO shared one disk. All runs that ended have the same digest.

| Run | Seconds | Core-hours a gigapixel | Read over stored | Written to disk |
|---|---|---|---|---|
| One process | 51.5 | 0.32 | 1.25 | 33 GB |
| Calm, twice | 110 and 104 | 0.67 and 0.64 | 3.3 and 3.2 | 78 and 75 GB |
| Faults and thirty users | 181 | 1.03 | 5.8 | 104 GB |
| Faults alone | Failed: the disk was full | | | |
| Every worker lost | Still in round 1 after 227 s, and ended by us at 290 | | | |

So the fleet takes twice as long as one process, where 1.25 times is the bar. The slowest 1% of the users' small jobs took 39 s or more, where 3 s is the bar.

The input has only 8.8 GB. We suspect the scratch space, to which each node spills planes and copies of chunks, and which each sizes as if the disk were its own. That is not confirmed, nor is it known whether a full disk also stopped the last run.

## The same benchmark, later

The scratch space was the cause. At e3ad1c9c, with seed 822061, one process took 39 s, and **the fleet refused the job**: it asked for 39.9 GiB of memory, where 27 nodes of 2 GiB offer 39.8. The larger default tile is the likely reason. So the bars for a fleet on one machine are not measured on this build.

In one run of `benches/overhead.py` on the same machine, 1,000 nodes came up in 18 s. The leader used 19% of a core when idle, and 60% while a terapixel started, where 20% is the bar. It then took 23 live nodes for dead; 995 workers shared 29 cores.

## Where the leader's time goes

The machine was shared, so we profiled a terapixel of 47,149 shards on only 36 and 150 nodes, which claimed more memory than they had. **The thousand nodes have not been run again, so the bar still counts as missed.** No node was taken for dead at these sizes.

| Finding | Change | Its gain alone |
|---|---|---|
| On 36 nodes, 14% of the leader's time went into handshakes, and still with P-384. We had put X25519 first in the list, but the library's server goes by a ranking of its own, and asked for a second try | P-384 is off the list, and a test looks at what two nodes agree on | A handshake costs the server 0.6 to 0.7 ms, where it took 1.2 to 1.6, and a round trip less |
| On 150 nodes, 10% went into looking over every shard's replicas, which any node that comes, goes or stutters sets off | A job of over 8,192 shards gathers such changes for up to 2 s | Not measured: the run did not come up |
| As much again is the leader's own work as a replica | None. With a store there is none of it, nor of the row above | |

The rest is flat, and mostly the price of waking up for each packet. An idle leader took 4.1% of a core among 36 nodes, and 5.1% among 150.

**Starved nodes do not come up.** At a load of over 200, where each node got about 3% of a core, no cluster of 40 to 200 nodes was ready within two minutes. Hundreds of connections waited at etcd's ports. We suspect that callers give up and shake hands anew faster than the seeds can answer. That is neither confirmed nor mended.

## The final build on a quiet machine

Each is one run of 59b9f6e0 on 32 cores.

- `benches/overhead.py --nodes 1000`: the nodes came up in 11 s. While a terapixel started, the leader was 35% busy in place of 60%, which still misses 20%. Two live nodes were taken for dead, in place of 23.
- `benches/fleet.py calm blackout --store --side 45056 --seed 822061`, which admission had refused, took 51 s calm and 103 s with every worker lost. The digests are equal, and the solvers spent no more time. The loss came within round 1, so it does not show that a saved round stays.
- `benches/learning_speedup.py --nodes 24 --size 3000` was 8.7 times as fast as one thread, which misses 16. Of the cluster's 24.7 s, 9.5 lie outside the job.
