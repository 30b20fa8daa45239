# A small job's way
<!-- The cluster: Where a job of 512 x 512 spends its seconds, beside a huge one and through faults -->

**The problem.** With thirty users beside the watershed and its faults, 99% of their jobs took 39 to 43 s, against a target of 3. Even on an idle cluster of seven
nodes, a window of 512 x 512 from a store of 100 ms took 5 s. We put a logging proxy before the store, and gave the simulator users (`seamline-sim time --users 30 --vanishing`).
The host had a load of 100 to 230 on 32 cores throughout, so the real times here are rough, and too long.

## Before the job exists
Three of those five seconds passed before the submission.

| What happened | Now |
|---|---|
| The guide's contrast is sampled in 64 windows, at the middles of an 8 x 8 grid. With sides of 2^n those are corners of chunks: about 256 GETs, 1.5 s | Aligned windows took 64 GETs and 0.6 s (24690646). We took that back: the sample is part of the model, so it changed what every large guided job solves, and `tools/audit.py` no longer agreed with the engine about it. To sample only the job's window would cost less, but a trial window would then smooth otherwise than the whole map |
| The legend was fetched after the scores had been opened | Beside that: one trip less |
| One node opened the model, then every node, with 2 s of patience for a silent one, and then the first again | One node and one other at the same time, or eight others for a path. The first keeps its check for the submission: 0.2 s, was 0.8 |
| A client chose any node, and waited 3 s if that was a worker which had vanished | Core nodes come first |

The whole job then took 3.1 s, before the legend and the pages below. A mosaic of that size takes 0.9 s.

## In the protocol
Simulated: 3 core nodes and 24 workers with a store. A worker vanishes every 10 s, eight are lost at once, and the leader is killed. Seed 3, about 145 jobs, from submission to the outputs.
The simulator's small jobs read nothing.

| | Median, s | 90% | 99% |
|---|---|---|---|
| With none of the six changes | 1.93 | 10.2 | 12.6 |
| With all | 0.91 | 1.19 | 1.68 |
| But no task beside the long job's | 0.94 | 1.32 | 1.63 |
| But round 1 waits behind the long job until round 0 is saved | 1.01 | 1.33 | 1.56 |
| But a new leader waits for silent workers | 0.91 | 1.19 | 1.68 |
| But the index writes a page for a round's first line | 0.90 | 1.24 | 1.55 |
| **But tiny jobs do not prefer core nodes** | **0.84** | **1.18** | **1.43** |
| Neither that, nor leaving a worker that is a quarter of a second late | 0.78 | 1.29 | 12.5 |

**The tail was the wait for silent workers:** 4 s, and 12 s when many are late at once. Two runners of a shard do no harm, so a young, brief job now simply leaves.

**A wrong guess: running tiny jobs on the core nodes.** It ends that tail too, and we expected to need both. On four more seeds the 99% were 1.45 to 2.27 s with it and 1.66 to 2.47 s without,
and every median was 0.06 to 0.09 s worse with it. It also piles work on the few nodes that serve the clients. It is in 68390406, and was removed.

Three changes show little or nothing here, and stay for what this run lacks. The extra task is for tiles of several hundred milliseconds, and these take 80. No worker was silent at this takeover, which would have cost 4 s.
And in the real trace one round took three pages in a row, 0.34 s. None of the three was measured by itself on real nodes. Nor was sending news to core nodes without the fleet's pause of 0.2 ms a node.

On 400 simulated nodes, still with the preference for core nodes, the median was 1.00 s and the slowest of 73 took 1.47 s. Ten users with 8192 x 8192 each took 12 s in the median, and at most 18.

## On real nodes
`benches/fleet.py users --store --workers 9 --side 16384`, once, on that overloaded host, also with that preference: medians of 2.4 s on the mosaic and 6.1 s on the watershed, and at most 7.8 and 10.5 s. **That misses the target.**
Of the watershed's median, 2.8 s passed before the submission. Such a job still makes about fifteen trips to the store in a row, so 3 s leave no room for a fault.

On 400 real nodes, before the next change, jobs of 8192 x 8192 took 22 to over 79 s beside the target's. That job saturates the store, so each process may have only one or two requests out, and has over a hundred in line.
From reading, a small job's blocks were not fetched ahead, since that room was full, and each then stood at the end of the line. Now a raster's first 128 blocks go first, with room of their own, and a request that somebody waits for passes those that read ahead. This has unit tests, and has not been timed.

## A node's own cost
`benches/overhead.py --nodes 150 --side 0`, one run each:

| Idle | % of a core | TCP segments sent a second | Connections |
|---|---|---|---|
| A worker, before and after | 0.58, 0.37 | 6.6, 3.1 | 13, 3 |
| The leader | 5.3, 7.1 | 559, 429 | 537, 354 |

Above 100 nodes a worker beats once a second. It greets one voter and not all, and pings its streams every 25 s and not every 2. We cannot explain the leader's rise; the host's load differed, and with it how many packets one wake-up serves.
In the simulator's profile, weighing the records of all jobs was over a quarter of the nodes' time, so a node with a gigabyte to spare now does that a tenth as often.
Every worker still gets every job's ledger: at three jobs a second, the leader of 400 sends 2 MB a second.

The one trial of 1,000 nodes had not ended after 175 s, at a load of 210, and gave no figure. At that load 150 nodes did not come up either.

## Two smaller matters
**A test of fair checks failed now and then.** We blamed the choice of the check that makes way, but the answer's text showed a false stall. Each check opened 512 files at once, and all GETs to a site shared one queue, so one user's requests could stand behind another's for 15 s.
Pieces of work now take turns, and a web server is asked for 32 files at once.

**`regions:3000 --tile 300` asked five nodes for 2.9 GiB.** Most of it was copies of a worst state of about 33 MB a tile. A state that is too large is simply not kept, so we capped it at 48 lanes for each port and node. A cap of 256 changed nothing, since the graph has 180 labels.
A district that is kept at hand is also counted once. It now asks for 1.4 GiB, and runs on nodes of 512 MiB. One process really takes under 100 MB, so this is still far from tight.
