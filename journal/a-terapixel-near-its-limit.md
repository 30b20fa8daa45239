# A terapixel near its limit
<!-- Checking and measuring: How near to the network's limit does the main job come, and what stands in the way? -->

[The last run](the-main-job-on-a-thousand-cores.md) took 727 s where the network allows 300, and its machines mostly waited. The goal is 1.6 times the limit, and 0.4 cents a gigapixel.

**What one machine cannot tell.** Its bytes cross no network, its kernel receives nothing, and its nodes are all alike.

1. Eight machines of 8 cores, with eight small ones for the store, are the fewest with three core nodes, more workers, and unequal links. They tell what the kernel's share consists of, and what each change gains when the old and the new program run by turns.
2. Sixteen machines with eight nodes each tell whether faults still cost more than their share, on the rig on which they did.
3. Only 125 machines tell the whole: the store's rate, the leader and the publisher do not grow with the fleet.

## The result
**1,014 gigapixels were published after 520 s, for 0.402 cents each. This fleet's links could have brought the input in 176 s, so the job took 2.96 times its limit. Both goals are missed,** the bill narrowly.

The program was 4720f5eb, and the input the watershed of the fresh seed 518207, 1,722,368 x 980,992 pixels in shards. `benches/many_machines.py` ran it once on 125 machines of 8 cores, with 125 of 4 for the store. The gap was 0.065%. `tools/audit.py` confirmed six random tiles from outside, which took it two and a half minutes.

**The limit** is 7,115 GB at the 40.5 GB/s that twelve `curl`s on each machine fetched together for 15 s, which was 125 to 557 MB/s a machine. The cores would need 72 s at the solver's floor of 71 ns a pixel, and 288 s at the 284 ns that it took. The bill is 0.321 cents for cores, 0.052 for reads and 0.029 for writes.

| Phase | Seconds | Before, and the goal | Half, 90% and all of the machines were done | Computing | Kernel and tunnels | Taken by the host | Disk | Waiting, and for what | Why the last were last |
|---|---|---|---|---|---|---|---|---|---|
| Submitting | 9.5 | 8 | One client | 3% | 6% | 1% | 0% | 90%, for the client | |
| Round 1 | 350 | 501, 375 | 350, 350, 350 | 71% | 15% | 2% | 0% | 9%. The threads waited for a core 17% of their time, and for input 8% | No tail |
| Rounds 2 to 10 | 124 | 134, 55 | 118, 121, 123 | 37% | 7% | 1% | 0% | 53%. The threads waited for input 52%, and for the round's end 5% | They had 0.7 to 1.0 times the median work, so chance |
| Publishing | 37 | 85, and 45 with submitting | 20, 21, 25 | 42% | 8% | 2% | 0% | 49%, by inference for the first pieces and for writes | Two of three received 1.6 and 2.5 times the median bytes. The publisher went on alone for 12 s |

The shares are of the time until 90% were done, and other programs had up to 2%. Half of the reads took 99 ms and half of the writes 256 ms, and 1% of each took over 2 s. The input was read 1.19 times. The fullest machine used 12.8 GiB.

**Do not take the 207 s for the changes' gain.** This fleet's links were 1.7 times as fast as the last one's, and its cores a tenth slower. The old program did not run on it. Only publishing is plainly shorter by design, since it writes half the bytes.

## Old and new on the same machines
Sixteen machines of 8 cores with links of 56 to 373 MB/s labeled 40 gigapixels, where the limit is 82 s. Each row is one run, and all four digests agree. The old program is d42540d8. The new is 84c5157c, which lacks [the cheaper pixel](a-pixels-time.md), the changes to the leader and the last change to hand-overs.

| Nodes on a machine | Program | Seconds | Round 1 | Later rounds | Publishing | Bytes over stored | Solvers, ns a pixel | Cents a gigapixel |
|---|---|---|---|---|---|---|---|---|
| One | Old | 200 | 148 | 27 | 19 | 1.18 | 340 | 0.535 |
| One | New | 201 | 153 | 27 | 17 | 1.20 | 322 | 0.527 |
| Eight | Old | 224 | 174 | 24 | 23 | 1.39 | 338 | 0.730 |
| Eight | New | 232 | 177 | 33 | 18 | 1.51 | 342 | 0.721 |

**So at that size the changes together gained nothing but a few seconds of publishing.** [Reading further ahead](keeping-the-link-full.md) had gained 14% of round 1 on three machines with equal links, and [the new hand-over](one-loop-for-balance.md) up to 10% in the simulator. We guess that they undo each other on unequal links, since a node that has fetched more loses more when its shards move. That was not tested. The runs with faults were not repeated, because this comparison took their time.

**A stack of 180 files** cost 1.37 cents a gigapixel, where the goal is 3: 0.79 for cores, 0.40 for reads and 0.17 for writes. 5d188822 published its 4.9 gigapixels after 97 s on 64 cores, in one calm run, and read the input 1.18 times. The earlier 9.1 cents were those of 0.65 gigapixels, before tiles ran in the order of their files, so they are not this work's baseline.

## What stands in the way
1. **The solver.** It takes 284 ns a pixel, which alone is 1.64 times this network's limit, and round 1 leaves only 9% of the cores idle. So no coordination can meet the goal on such links. [Seven small changes](a-pixels-time.md) gave 7%. A third less needs fewer sweeps, and so other bits.
2. **The store's rate in the sea's rounds.** They still make 557,000 reads, which take 101 of their 124 s at 5,500 a second, and 20,000 were refused. [Keeping the blocks that a run steps over](the-rounds-of-the-sea.md) did not lower that count here. The sea lies on few nodes, so most of its tiles run where their input never was. Dealing the sea to all nodes in round 1, or fetching it from the node that has it, would save up to 70 s and 0.06 cents.
3. **A lead:** in those rounds the leader said 84 times that a node "holds up" the round, and moved its begun shards. No node was ill: all waited for the store's rate. Those moves probably add reads.
4. **The kernel and the tunnels** take 15% of round 1. In a profile of one of eight machines, the tunnels had over a third of that. The fleet also had 389 million page faults.
5. **Single requests in a row** are 22 s: the submission, and the publisher's end.

## Wrong guesses
- **That the machines mostly wait.** That was true of one fleet's slow network. The first run on eight machines showed solvers busy for 71% of round 1, and the full fleet agreed. The limit of a rented fleet varies by more than all our gains, so only runs by turns on one fleet say what a change is worth.
- **That a tile which wakes lacks only a cache on its own node.** It mostly wakes on another one.

Two unmerged attempts to make a node let go of the input of its lost shards are in `patches/`, as `withdrawing-with-the-last-shard.patch` and `a-task-that-only-withdraws.patch`. Neither is shown to work.
