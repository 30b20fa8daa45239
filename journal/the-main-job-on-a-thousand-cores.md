# The main job on a thousand cores
<!-- Checking and measuring: Where does the time go on the full fleet, and what is the least that it could take? -->

**What fewer machines could not tell.** [On 64 cores](a-country-on-rented-machines.md) a gigapixel cost 0.55 cents, with the fixed costs of a small job in it. That leaves these questions, which only the full fleet of 125 machines can answer:

1. Does a pixel cost the same there, or do the store's rate, the leader or the single publisher take over?
2. How long is each phase's tail, and why are the last machines last?
3. Is a whole country admitted, and at what rate does it run?
4. What do the loss of a zone and an outage of the store cost, and how long do other users wait?

A run on a dozen machines comes first. It tells how many machines the store needs, so that it is not what we measure.

## The rig
`benches/many_machines.py` ran the watershed of the fresh seed 482113, with 180 classes and a guide, in shards, to a Zarr. The machines are virtual EPYCs whose traffic goes through tunnels, and each figure is one run.

**The small run overturned an earlier finding.** A machine of the store sends only 400 to 700 MB/s, with 72% of its cores idle. With two of them, 64 rented cores idled 48% of round 1 and paid 0.83 cents. So most of the 28% that we had [once blamed on the engine](a-country-on-rented-machines.md#after-the-first-mending) was the rig's four. The large runs have one machine of the store for each rented one.

All 8 terapixels would take more core-hours than we can borrow. So the fleet has its full size, and the input is smaller.

## Before: 260 gigapixels with 26d8a21e
**The limit is 82 s.** The input has 1,832 GB, and twelve `curl`s on each of the 125 machines at once fetched 22.2 GB/s together, which is 45 to 364 MB/s each. The cores would need 18 s at [the solver's floor](less-work-for-the-same-gap.md) of 71 ns a pixel, and 93 s at the 358 ns that it took.
**The job was solved after 303 s, and not published when we stopped it after 410.**

| Phase | Seconds | Half, 90% and all of the machines were done | Computing | Kernel and tunnels | Taken by the host | Disk | Waiting, and for what | Why the last were last |
|---|---|---|---|---|---|---|---|---|
| Submitting | 9 | One client | 0% | 2% | 2% | 0% | 95%, for the client | |
| Round 1 | 224 | 223, 224, 224 | 36% | 14% | 9% | 0% | 41%, for input | No tail |
| Rounds 2 to 10 | 70 | 63, 67, 69 | 21% | 4% | 4% | 0% | 70%, for the store's 5,500 reads a second | They waited for input too |
| Publishing | Over 107 | 23, 29, 35 | 14% | 6% | 7% | 0% | 72%, for writes and the publisher | The publisher hung alone |

The shares are of the time until 90% were done, from `/proc` on each machine. A machine is done after the last second in which its node used half a core. In round 1 the threads were inside tiles for about 88% of their time, so what they waited for was input. Half of the reads took 108 ms at the store and 1% over 5.3 s, and the writes 152 ms and 2.2 s.

- **Publishing stood still on one listing.** The publisher listed the map's 4,000 chunks, and MinIO hung on the third page. We repeated that page's token every 10 s, and gave the lease back after 41 s. The successor then read the head of each chunk, 175 a second. The [unexplained 80 s of 0.5.0](four-hundred-nodes.md#the-target-again) look the same.
- **Round 1 read 1.53 times the input, at 97 MB/s a machine.** Other nodes' rims were 0.36 of that, since 3.5 nodes touched each stored shard. A node's own repeats were 0.17.
- **The sea's rounds made 265,000 reads of single chunks,** for only 65 GB.
- **A country is admitted.** Eight terapixels were submitted in 31 s, and read at 13 GB/s for the 85 s that we gave them. Their status promised an end in 6 minutes, where that rate needs over 70, because tiles without data counted as progress.
- **Cancelling that job cost 30 cents.** It wrote a result for each of its 60,000 shards, though it had saved no round.

## After: a terapixel
We then mended [the listing and the publisher's chains](while-a-fleet-idles.md), and [the reading ahead](what-a-nodes-threads-wait-for.md). This program was 2d4f7817 with those changes, shortly before they were merged. The nearest commit is 8d90778e, which also has small later changes to loans, strips and series.

**1,015 gigapixels were published after 727 s, with a gap of 0.071%. The limit is 300 s,** for 7,148 GB at the 23.8 GB/s that `curl` got on this fleet (39 to 398 MB/s a machine). The solvers took 254 ns a pixel, which alone would need 258 s. So the job took 2.4 times its limit.
The bill is **0.556 cents a gigapixel**: 0.448 for cores, 0.071 for reads and 0.037 for writes. The goal of 0.4 is missed. Eight terapixels would take about 90 minutes, which is an extrapolation.

| Phase | Seconds | Half, 90% and all of the machines were done | Computing | Kernel and tunnels | Taken by the host | Disk | Waiting, and for what | Why the last were last |
|---|---|---|---|---|---|---|---|---|
| Submitting | 8 | One client | 2% | 4% | 3% | 0% | 91%, for the client | |
| Round 1 | 501 | 501, 501, 501 | 45% | 17% | 6% | 0% | 31%. The threads waited for input 43% of their time, and for a core 8% | No tail |
| Rounds 2 to 10 | 134 | 125, 128, 131 | 29% | 6% | 5% | 0% | 60%. The threads waited for input 58%, for the round's end 7% and for borders 2% | They had 0.8 to 1.4 times the median work, so chance |
| Publishing | 85 | 54, 62, 68 | 22% | 9% | 8% | 0% | 61%, mostly for writes, as we infer from their times | Two had a fifth to a third more bytes. The publisher went on alone for 17 s |

What the threads waited for comes from the nodes' own `seamline_thread_seconds_total`, which does not cover painting. Half of the reads took 99 ms and 1% over 2.7 s, and the writes 470 ms and 4.9 s.

| | Before, at 260 gigapixels | After, at 1,015 |
|---|---|---|
| Bytes over stored | 1.56 | 1.23 |
| MB/s into a machine in round 1, and `curl`'s | 97 of 178 | 131 of 190 |
| Reads a gigapixel, in round 1 and in later rounds | 2,130 and 1,020 | 1,120 and 550 |
| The slowest 1% of reads | 5.3 s | 2.7 s |

The size and the fleet changed together with the program, so this does not tell what each change gained. Larger shares have shorter rims by themselves. Later rounds took 51 s in place of 70 at the same size, in the run below.

## With faults: 260 gigapixels
The same fleet then ran the first job again, while 30 users came within 280 s. A worker fell silent after 25 s and another after 95. After 55 s a zone of 42 machines went, with the leader. Empty machines came three minutes after each loss. The store refused everything from 130 s to 190.

- **The answer held.** The digest was that of the calm run with the earlier program, and `tools/audit.py` confirmed six random tiles from outside. The terapixel was not audited, since its machine lacked a library.
- **The time did not hold: 596 s and 1.68 cents, with an operator's help.** When the store came back, one node could read the input first, and the leader gave it all 4,000 shards. Its 124 peers idled for four minutes. We killed that node after about 440 s, and the map was published 155 s later.
- **The cause, by reading the code.** Shards are dealt among the nodes that can read the input at that moment. Afterwards only a hand-over moves them, and it leaves out any node that has a shard still to load.
- **A fix was written, and not merged.** It dealt anew what a node was still loading, if that held over four times its share. [Another fix](bugs/KN16-one-node-took-all-shards.md) has since taken its place.
- No user's job failed. The 21 who missed the outage waited 8 to 29 s, through the zone's loss too, and the other nine 36 to 85 s.

## What stands in the way
1. **The network, in round 1.** It has no tail, and the threads wait for input. We read 1.15 times the input at 69% of what `curl` gets. Only fewer bytes would lower the limit, and the guide is 35% of them.
2. **The store's rate, in the sea's rounds.** They make 554,000 reads, which take 101 of their 134 s at 5,500 a second. A tile that wakes should find its input on its node.
3. **Publishing** is 12% of the time, with most cores idle.
4. **Then the solver,** which takes 3.6 times its floor, and nearly as long as the network's limit.

The archives' layouts were not run on rented machines again, since these runs used up the time. [Their requests](tiles-in-the-order-of-their-files.md) were counted on one machine.
