# A country on rented machines
<!-- Checking and measuring: What does a gigapixel cost when the store is on other machines? -->

**What one machine could not tell.** On one machine the store's bytes cross no network, all nodes share a page cache, and 32 cores must also serve the store. The bill is for rented cores, idle or not, so these questions need separate machines:

1. How much of the bill is a job's fixed cost, and how much a pixel's? Two sizes of the country's layout tell them apart.
2. Where do the rented seconds go when each machine runs one node of eight threads, and every byte comes over the network?
3. What do a programme's own layouts cost, calm and with faults, against the goal of 3 cents?

Eight machines of 8 cores are the fewest that have three core nodes and more workers than those. Four more serve the store, and are not billed.

## The first runs

`benches/many_machines.py` with the program of 0fad4b06, the watershed of the fresh seed 31877 with 180 classes and its guide, and a Zarr as the map. The machines are virtual, with EPYC processors that have AVX2 and no AVX-512. Their traffic goes through tunnels, whose cost counts as the kernel's, and their speeds differ. Each figure is one run.

| Layout | Gigapixels | Seconds | Cores | Reads | Writes | **Cents a gigapixel** | Bytes over stored |
|---|---|---|---|---|---|---|---|
| Shards | 2.6 | 67 | 1.04 | 0.18 | 1.43 | 2.65 | 1.61 |
| Shards | 5.8 | 100 | 0.69 | 0.11 | 0.46 | 1.26 | 1.37 |
| Shards | 16.1 | 220 | 0.54 | 0.15 | 0.33 | **1.03** | 1.36 |
| COGs off the grid | 1.5 | 65 | 1.79 | 0.28 | 0.97 | 3.05 | 1.43 |
| A stack of 180 COGs | 0.65 | 74 | 4.53 | 8.01 | 3.17 | 15.7 | 2.17 |
| Strips | 0.09 | Stopped after 140 | | | | Over 67 | 7.7 |

The first row's writes include what the job before it was still archiving. The shards cost about 35 s and 3,000 writes for each job, and 0.8 cents for each further gigapixel.

**We had expected reads to be the second item, and it was the cluster's own writes.** One write costs as much as 0.8 seconds of a core, and no local benchmark had priced them. These are the requests of the job of 5.8 gigapixels, with the 25 s after it:

| Requests | What |
|---|---|
| 2,851 writes | Packs of logs, about five a second on each node |
| 1,936 writes | One result for each shard, after the job had ended |
| 960 writes | Drafts and the index |
| 914 writes | The map's chunks, and a leaf of the proof for each |
| 7,940 reads | Round 1, half of them under 3 MB |
| 4,900 reads | Later rounds, for only 3 GB in all |
| 1,958 reads | The map's log, four times for each piece |

- The largest job spent 7.5 s on its submission, 146 s on round 1, 38 s on rounds 2 to 8 and 28 s on publishing. The solvers had 57% of the rented time, which is 490 ns a pixel. The kernel had 9%, and 27% were idle.
- Publishing was idle for 4 s before its first piece and for 12 s after its last, in chains of single requests.
- **Each node read all of the strips' width.** That filled the network of the store's machines, so that saving timed out too.

## After the first mending

Packs now gather, a job has fewer shards, loans count their requests, and painters share their reads of the log. How much of the bill is left depends on the same network and the same idle cores, so the same twelve machines must say it. They also answer a question that the first runs left: what does the loss of three machines, with the leader, add to the bill and to other users' waits?

The second fleet's processors had AVX-512, and its host took 6 to 9% of the cores away. So the earlier program ran there again. Each row is one run of the same seed.

| Program | Job | Seconds | Cores | Reads | Writes | **Cents a gigapixel** | Bytes over stored |
|---|---|---|---|---|---|---|---|
| 0fad4b06 | Shards, 16.1 gigapixels | 189 | 0.47 | 0.15 | 0.30 | 0.92 | 1.39 |
| 42e485bf | The same | 197 | 0.49 | 0.07 | 0.08 | **0.65** | 1.29 |
| 42e485bf | The same, with faults and 30 users | 235 | 0.58 | 0.17 | 0.46 | 1.22 | 1.76 |
| 42e485bf | A stack, 0.65 gigapixels | 65 | 4.03 | 3.08 | 1.95 | 9.1 | 2.06 |

The second row's submission waited about 37 s for the rig's bucket. Without that it took 160 s and **0.55 cents**. No row has the results that are written after the map, which were 512 objects, or 0.02 cents. The goals of 0.4, 0.5 and 3 cents are all missed.

- **The gain is in the requests.** Writes fell from 9,700 to 2,600, and 1,800 of those are now the map's. Reads fell from 3,630 to 1,870 a gigapixel. Rounds 2 to 8 took 18 s in place of 31, and publishing 19 in place of 29. These changes were not run apart.
- **Round 1 hardly gained:** 116 s against 120. Its cores were 28% idle, and we have not found out what they wait for. The kernel has another 13%.
- **The faults.** After 43 s, the leader's machine and two workers' lost their power and their disks, and came back empty at once. The digest was the calm run's. That row's bill also holds the users' 2 gigapixels, so it does not say what the faults alone cost.
- **A small job is dear.** The users' 30 jobs and the faults together made 12,000 writes, which is about 400 for a job of 64 megapixels. Only long jobs' packs gather.
- The users waited 6 to 39 s. Three of the 30 waited over half a minute, where the goal allows one.
- Even without its wait, the calm run is too near 0.6 cents, with too much idling, for a run on 1,000 cores to tell more than this one.

## What is left, by its share of the bill
1. The solver, at about 300 ns a pixel, and the idle cores of round 1.
2. Reads: the guide takes as many as the scores.
3. Publishing: 110 writes a gigapixel, and 15 s of single requests.
4. The writes of short jobs, and dealing by rows for strips and stacks.
