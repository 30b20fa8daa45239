# One loop for balance
<!-- The cluster: When does work move between nodes of unequal speed, and how much of it? -->

**The problem.** On [a thousand cores](the-main-job-on-a-thousand-cores.md) the links differed tenfold, and round 1 read 1.15 times the input, much of it in its last third. By reading, a hand-over had three faults. It came only when a node ran out, so the giver had already fetched those tiles. It was sized in the giver's time, so a fast node took a slow one's work in many small pieces, each with its rim. And a begun shard never moved, so [one stuck node held a whole job](bugs/SM3-a-thin-link-or-a-stuck-thread.md).

## The simulator first
Its store had no limit on bytes. With `--links` each machine now has one of 39 to 398 MB/s for eight cores, and reads ahead in runs, up to half of what has been announced to it. It keeps all that it has used, so whatever is read twice is the scheduler's doing. `sweep --fleets` draws 40 to 128 such machines, with thin links, answers that trickle, a rate limit, and an outage from which they return one by one. It demands that machines idle for at most 15 s, that round 1 ends within 25 s of what the links and the outage allow for the bytes that were read, and that those are bounded.

## The design
`scheduler::handover` has the invariant and the rules. The nodes' lines give the *common end*, at which all would finish if each had its share.

| When to move | |
|---|---|
| When a node runs out, as before | Too late for a slow giver, which has fetched its surplus by then |
| As soon as the rates are known | Tried, and lost: see below |
| Deal everything again by rates, one stretch to a node | Not built. Every node would lose what it has fetched |
| **When a giver has announced 1.5 times the common end, or a taker has announced all and has under half of it left** | Chosen. A node fetches at most half of what it has announced, so the surplus lies beyond that |

| For a node that is stuck | |
|---|---|
| Lend the tile in hand | Not built. A node whose only thread is stuck could not seal the shard either |
| **Move a begun shard once all but a few nodes have waited 4 s longer than one of them would need** | Chosen. A dear tile is slow anywhere, and [once wandered for ever](stragglers.md). So each such move makes the patience for that shard eight times as long |

After round 1 another node's tiles are priced at the taker's rate in round 1, which includes fetching them.

## Figures
All are simulated, and each is one run. `time --watershed --store --core 3 --links --tile-micros 30000 --nodes 8 --threads 8 --side 240000` gives a node about half the tiles that it has in a terapixel. The old build is the commit before the new rules.

| Seed | Ideal round 1, s | Round 1, s | Its bytes over stored | Fetched and never used | Idle, s a machine |
|---|---|---|---|---|---|
| 0 | 177 | 216 → **194** | 1.079 → **1.056** | 0.027 → 0.013 | 4.2 → 1.4 |
| 1 | 166 | 191 → **189** | 1.060 → **1.048** | 0.018 → 0.011 | 1.9 → 1.9 |

Later rounds took 19 and 28 s before, and 19 and 27 s after. We did not separate the rates from the earlier moves.

**With small shares there is no gain in bytes.** A drawn fleet has about 240 tiles with data for each machine. Two seeds that both builds pass read 1.69 and 1.73 times the input before, and 1.68 and 1.75 after, and round 1 took 2.0 and 1.2 s longer. Nearly all of that excess is rims.

Of the drawn seeds 0 to 3, the old code never ends 0 and 2. Of 0 to 11, the new code ends all, and ten keep every demand. In 8 and 10 it fetched 0.6 of the input in vain. In seed 8 an outage strikes in the first seconds, so all nodes lose all their shards, and by reading such a node did not withdraw the tiles that it had announced. Of the fresh seeds 100 to 111, four fail in the same way, each with an outage, and one idles for 40 s. **That is open,** and the cause is not confirmed.

## On real machines the first version lost
Sixteen machines with links of 56 to 373 MB/s ran eight nodes of one thread each, on 40 gigapixels. Each figure is one calm run. The new build also had other changes, among them deeper reading ahead.

| | Seconds | Round 1 | Later rounds | Bytes over stored | Tiles run in round 0 | Borrowed in round 1 |
|---|---|---|---|---|---|---|
| Old | 224 | 174 | 24 | 1.39 | 254,100 | 2,168 |
| First version | 232 | 177 | 33 | 1.51 | 276,185 | 4,426 |

The first tiles waited so long for their input that 27 nodes were said to hold up round 0. Their shards were scattered, and they were barred from taking others for a minute. The old build waited 38 s for that round and came to no harm, since all had round 1 to work on. Round 0 is now waited for longer, and a delay in it no longer passes for work. **That was not run again on those machines,** so we do not know how much of the loss it mends. In both builds 70% of the lifts were borrowed, so hardly a shard moved after round 1, and we have not found why those rounds took longer.

## What failed
- **Trusting a rate after two seconds.** A node's first tiles wait for all that it reads ahead, so the common end came out as 2,645 s in a round of under 300. That run made 40 moves in round 1, and some shards went to and fro. A rate now forecasts only twice as far as it has been measured. The simulator's link was harsher then than it is now, so the gain is not known by itself.
- **A first link that served everything in turn.** A chunk that a tile needed at once waited behind 256 MB, which no real link does, and round 0 took 46 s.
- **Moving begun shards once half of the nodes wait.** At a slow start that took the shards of four nodes in eight. It now takes three quarters.
- **A patience of 12 s in round 0.** See below. A plain 40 s then left a drawn fleet with thin links idle for 24 s. It is now 60 s, and 12 s once an eighth of the nodes are running out of round 1 too.
- **One bound on bytes for all sizes.** With four threads and the same few tiles, a round of 5 s read the input twice. The bound holds for 400 tiles a thread.

## What stands in the way
- **Rims.** They are about 0.04 of the input in the table, three to four times what moves waste. Only a narrower read along a rim would lower that.
- **A slow link is underrated at first,** about fourfold after 20 s in one trace, since the protocol does not see what has been fetched. Such a node gives too much, and takes some back in small pieces.
- **In a round's last four seconds a shard may be passed on again** before it is begun. That costs a load of its log each time.
- **The sea is dealt to few nodes,** so most of the later rounds' work has to move, and its input is fetched again.
- Loans are unchanged, and so are the rules for slow paces and for a starved leader.
