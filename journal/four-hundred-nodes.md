# Four hundred nodes
<!-- Checking and measuring: Where do the rented seconds go on 50 machines? -->

**What one machine could not tell.** With 27 nodes on 32 cores, the fleet [took twice as long as one process](core-nodes-and-workers.md#the-fleet-on-one-quiet-machine). But those nodes shared one disk, one page cache and one store, and a round's tail idled 26 cores and not 399. So these questions need more machines:

1. Is the loss the design's, or that of the shared machine? If it is the design's, does it grow with the nodes?
2. Which phases idle the fleet: the start, the tails of rounds, saving or publishing?
3. Do the leader, the store's 5,500 requests a second and a network that costs processor time hold at 400 nodes?

The first has an answer at any size, and the other two only at the target's. So we try the rig on four machines, and then run the watershed at 102400 x 102400 on 50, as was done for 38deda38.

## The first run

`benches/many_machines.py`, with the program of d3c8dee3, on 50 virtual machines of 8 cores (EPYC), and MinIO on one more. Three nodes were core nodes and 397 workers. Traffic between these machines goes through tunnels, whose cost counts as the kernel's, and their processors differ up to twofold. Each figure is one run.

The 6.3 gigapixels were published after 83 s, which is **1.48 core-hours a gigapixel**, where 38deda38 needed 9.5 without publishing.

| Until | Seconds | Solvers | Nodes and stores | Kernel | Idle |
|---|---|---|---|---|---|
| Submitted | 4.2 | 0% | 1% | 4% | 94% |
| Round 1 | 38.6 | 21% | 4% | 31% | 44% |
| Rounds 2 to 8 | 10.1 | 20% | 6% | 25% | 49% |
| Published | 30.2 | 0% | 4% | 10% | 86% |

We had expected the tails of rounds and the leader to be the limit. Neither was.

- **Round 1 waited for the store's rate.** The input has 49,000 objects and was read 4.2 times, which takes 37 s at 5,500 requests a second. Of 524,000 requests, six in ten were refused and repeated. On one machine, 27 nodes had never reached that rate.
- **Publishing took a third of the time,** and hardly depends on the size: 19 s for 0.6 gigapixels on three machines. It made about 70,000 small requests for a map of 425 pieces.
- **The kernel cost more than the solvers.** It took 39% even on three machines, beside the solvers' 48%.
- The cluster's own objects took 2.7 GB, seven times the map, and 4.8 GB crossed the network.

## A job whose input does not fit

At 102400 x 102400 a node's whole input fits in its memory, and fixed costs are half of the time. So that size cannot predict the target. The next question is what a pixel costs in the steady state, at 262144 x 262144, and whether the target is admitted and starts.

The run had the program of 90477565, with nodes that slow down for a busy store and painters that read from memory, and MinIO on four machines. Its first 40 s were lost to a bucket that our script had not yet made, and are left out. The 41.3 gigapixels took 284 s, or **0.77 core-hours each**: 160 s for round 1, 85 s for rounds 2 to 10, and 35 s for publishing.

- **One limit held from the first second of solving to the last.** The store served its 5,500 requests a second, and half of the cores idled. The 317,000 objects cost 1.32 million requests.
- Two thirds of those fell in round 1, where a shard of about 25 chunks also fetched the chunks around it. The rest went to the sea's tiles, which were read again in up to six rounds.
- Rounds 11 and 12 ran ahead while round 10, the last, waited for the same store.
- A borrowed tile took four times as long as a node's own.

The target itself was submitted in 26 s and ran for the 146 s that we gave it. Thirty users who came within 40 s waited 22 s to over 79 s for their 64 megapixels.

## The target

That run predicts less than one core-hour a gigapixel, so the target is worth its cost. Only it can show whether the tree of tiles, the leader, the store and publishing hold at six times the size.

Both runs had the program of fff53c0e, which adds compact stretches, tiles of 512 and smaller borders, in a quick build with less optimisation of the node. MinIO had eight machines. [The last section](#the-target-again) has their times. Both goals were met, with the same digest.

| Build | Gigapixels | Core-hours for each | Read over stored | What had changed |
|---|---|---|---|---|
| 38deda38 | 6.3 | 9.5 | 8.5 | |
| d3c8dee3 | 6.3 | 1.48 | 4.2 | The solver, planes, roles and the store |
| 90477565 | 41 | 0.77 | 4.2 | Mostly the size, which spreads the fixed costs |
| fff53c0e | 260 | 0.47 | 2.2 | Fewer rims, both from the dealing and from the size |

The sizes differ, so this does not tell what each change gained by itself.

- **The cores are not the limit.** The solvers had 23% of the rented time. The store's rate was used up from the first round to the last, and reading each object once would take 360 s of it, where we took 820.
- **So the faults cost only 4%.** We had expected a third. The run with faults had cores to spare, and says little about a fleet that has none. It was harder than a real store in one way: each machine has its own fiftieth of the rate, which went away with it.
- **Rounds 5 to 10 made as many requests a second as round 1, for a third of the bytes.** We take those for the sea's small chunks, read again for the lift.
- **Publishing is 70 s of painting on all nodes, and 185 s in which one node copies 16,000 pieces into place.** The next step is to let painters upload to the final names.
- That node's 700 requests a second seem to have used up the ports of its machine's `tools/store.py`, which then answered 502. The leader was on the same machine, and stepped down. The job went on.
- Both runs reported a pause while they published, though nothing was wrong. The calm one also paused for a few seconds at its start, when MinIO did not answer 400 nodes at once.
- The three users who waited over a minute all came after 590 s, when round 1 was ending.
- `seamline audit` lists the whole input again, so a tile took 35 s. Our first try, six audits at once, ran out of time. The two tiles of the second held.

That build sampled the guide [a little elsewhere](a-small-jobs-way.md), and the audit was told so. Later builds have other answers, and read less in one process.

## After tuning

Painters now write to the final names, later visits fetch less, and borrowed tiles count against their job's turn. One machine reaches neither the store's rate nor 400 painters, so it cannot say what these gain, or what limits the fleet next. The run at 262144 x 262144 can, and compares with the one above.

With 3e35ccec and the fresh seed 237718 it took 132 s in place of 284, or 0.36 core-hours a gigapixel. The input was read 1.44 times, and publishing took 20 s. A second run wrote a `.vrt` in 165 s, while 30 users came within 110 s. They waited 39 to 100 s. All their clients shared one machine's 110 requests a second, which would explain that, but we did not check.

## The target again

The target had only run on the seed that we tuned on, with a build that has other answers. So the final program, 200864b0, ran it on seed 237718. [The benchmarks page of that release](what-0-4-0-gained.md#the-figures-that-the-manual-gave) has those runs.

| Seconds | fff53c0e, calm | With faults | 200864b0, calm | With faults |
|---|---|---|---|---|
| Submitting | 25 | 24 | 26 | 24 |
| Round 1 | 619 | 653 | 482 | 511 |
| Later rounds | 204 | 223 | 57 | 65 |
| Publishing | 256 | 252 | 116 | 35 |
| All | 1,104 | 1,152 | 681 | 635 |
| The longest wait of a user | | 103 | | 34 |

The seed and the optimisation differ too, so only the gain in publishing can be given to one change, [the chunks' final names](chunks-straight-to-their-names.md).

- **The calm run lost 80 s in publishing, and we do not know why.** The pieces were painted after about 30 s, as in the other run. The publisher then made no progress for 30 s and gave its lease back, since "its storage does not answer". Its successor took 53 s, in which its machine made about 12,000 requests.
- **Round 1 still waits for the store,** with half of the cores idle. Reading each object once would take 380 s.
- **The faults cost 36 s before publishing,** though a third of the store's rate was gone for 180 s. That run read less, perhaps since empty nodes have room in their caches.
- Three of the 30 users came after the big job had ended. The other 27 include the slowest.
- The leader's log has 153 deaths, where 152 nodes had vanished before the job ended. We did not look into the last.
