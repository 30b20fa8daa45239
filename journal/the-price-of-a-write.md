# The price of a write
<!-- The cluster: Why a fleet's own writes were a third of its bill, and where its cores idled -->

**The problem.** A thousand writes cost half a cent, so one write costs as much as 0.8 s of a core. On eight machines of eight threads, a job of 16 gigapixels made 8,700 writes during its rounds and thousands more afterwards. That was a third of its bill.
A job of 5.8 gigapixels there made 2,851 packs, 1,936 results, 583 drafts and 377 pages of the index. All of those had been tuned against the store's limit on requests, and none against their price.

| What | Before | Now |
|---|---|---|
| Packs | One every 16 ms, if anything was sealed | One when the node has sealed all of a round, after 32 s of its threads' time, after 8 s, or at 32 MB. A young job waits a sixth of its age at most |
| Pages | One after another, for as long as lines came | One when a round is complete, or after 2 s |
| Shards, and so results | So small that the worst data fit in 256 MB, which is 19 tiles | A minute of work each, but at least 512, and 32 for each node |

No write that a round's end waits for is delayed. A dead node loses up to 32 s of work more, which is 4 s of a machine with eight threads.
At first nothing but that bounded the wait. In a check of the promises, a job of low priority on one-thread nodes then waited 34 s for the store to take a round. I suspect a starved runner that kept the round open, but did not prove it.

A young job at first waited an eighth of its age. Once the wait was capped and the drafts were as before, the simulated job of `a_long_job_makes_few_writes_to_its_store` made 312 writes, where 300 are allowed. A sixth brings it within that.

**Lazy drafts were taken back.** With one loss in five hours, a draft pays only once its work times its wait is 14,000 square seconds. I tried 1,200, and the old 4 s for two minutes after any loss. But then the first loss costs all the work that waits, and `work_that_waits_for_its_neighbours_is_not_done_again` failed. Fewer shards make fewer drafts anyway.

The larger shards have an allowance, as those of a huge job do. So a shard whose states exceed 64 MB does not log them, and its replay grows with its rounds. That now applies from about 10,000 tiles on, if the job has a store.

| Option for the results | Why not, or why |
|---|---|
| Many shards' results in one object | It needs an index of results, and so a new format |
| Keep the logs, and make no results | They are five times as large, and a month of that costs more than the writes |
| **Fewer shards** | Chosen. It also lessens the drafts, and the borders that are logged at both ends |

## Figures
`seamline-sim time --watershed --store --core 3 --nodes 27 --side 90112 --tile-micros 60000` made 3,413 writes before and 623 after. It has 864 shards either way, so that is the gain of the packs, the pages and the lazy drafts, which I did not separate. Without those drafts it is somewhat more. It takes 87.8 simulated seconds.

That trial had come to take 147 s and to read its input 2.7 times, and no test had noticed. The simulator fetched every announced tile at once into a cache of 256 chunks, while nodes had begun to announce 2,048 tiles for the planner. It now fetches a chunk for its turn, as a real node does.

## What round 1 must log
It logs about 28 kB a tile, of which five sixths are borders. In packs of 32 MB that is three writes a gigapixel, or 0.002 cents, and bytes into a store are free. To leave the borders out would save nothing that is billed, and a restore would have to solve the neighbours again. So they stay.

## A leader that gave up its share
In all three jobs on those machines, one node ran only borrowed tiles after the first seconds: 8,088 of them in one round. It was the leader. A task of its had waited for a slow read for over a second, which passed for a leader that has no time to compute. A loan shares no input with its neighbours and returns to its lender, so that node read more and owned no tile later.
Leading takes one core at most, so only a node with one thread is now spared for that, and on a raster only after 8 s.

## Where the cores idle
`benches/fleet.py` now shows the busy cores in each second. These are single runs on 2.6 gigapixels and 32 cores, before the changes above. The host took up to a tenth of the cores away in the first three rows.

| Run | Seconds | Submitted | Round 1 | Last round |
|---|---|---|---|---|
| One process of 27 threads | 98 | | 59 | 81 |
| 27 nodes of one thread | 120 | 9.6 | 84 | 100 |
| The same with faults | 132 | 9.9 | 91 | 112 |
| 4 nodes of 7 threads | 83 | 6.6 | 51 | 66 |
| 9 nodes of 3 threads | 87 | 4.6 | 52 | 68 |
| The same with faults, which take 13 of their 6 workers | 104 | 4.6 | 73 | 88 |

On the quiet host the cores were over 90% busy from the submission to the last round. The waste lay before and after: 5 to 10 s of listing and sampling the input, and 15 to 20 s of publishing, of which 4 were busy.
