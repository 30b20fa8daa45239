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
