# Stragglers

**The problem.** Round 1 is nearly all of the main job, machines differ twofold, and a hot spot makes some tiles several
times dearer. The round ends when the last tile does. Long jobs have the opposite trouble: hundreds of short rounds, in
each of which some machine is frozen.

All figures are simulated seconds from `seamline-sim time`: the real protocol, with tiles that take as long as real ones
but have small records. They show waiting and balance, and nothing about bandwidth.

## Within a round: move shards, or lend tiles

**Moving shards** (built first: 8b295e8). Nodes report their backlog. An idle node takes a shard that it could finish sooner
than its owner, even a begun one, and starts it from the log.

**Lending tiles** (693adf3). The shard stays. An idle node borrows copies of 75 ms worth of tiles and sends back their
records. The owner takes whichever result comes first, and queues the tiles again if none comes soon, which is all that
backups need. The leader only names a lender, drawn in proportion to backlog.

`--nodes 25 --side 50000`, as multiples of the ideal time (every tile once, nobody idle):

| | Moves | Loans |
|---|---|---|
| Equal machines | 1.01 | 1.01 |
| `--straggler`: one ten times slower | 1.01 | 1.01 |
| `--uneven`, seeds 0, 1, 2 | 1.29, 1.07, 1.14 | 1.01, 1.01, 1.01 |
| `--uneven --freezes --kills 2` | 1.34 | 1.10 |
| Longest silence with `--uneven`, seed 0 | 22.4 s | 1.0 s |

We had expected a tail of one shard, 2 to 4 s. But a shard in a hot spot takes 10 s, and a move throws away what is done.
Worse, the time for a tile mixes up the machine with the data: whoever had the hot shard looked slow, so somebody else
looked faster, and the shard wandered. The fault simulator found seeds in which it wandered for ever. Limiting the number
of moves (451fa8a) ends that, but not the tail. Loans need no good estimate, waste nothing and touch no placement. They
cost two more copies of a lent tile's record on the wire.

**What failed.** In the first version of loans a helper that was refused told the leader, who named the same lender again:
thousands of packets a second for as long as a node had a backlog that it could not lend. We had landed it on the timing
trials alone, and one fault seed in six then ran for minutes. Now only lendable tiles count as backlog, and a refusal is
remembered for a heartbeat (8386607).

The full job, `--nodes 400 --uneven`, takes 88.5 s, 1.02 times the ideal. With `--freezes --kills 10` it takes 92.9 s.

## Over many rounds: a window, and moves

Loans are for the oldest unsaved round. A node that is slow in *every* round sheds shards, when its time for a round is
15% over the mean. That time is the lesser of its last two, so that a freeze does not pass for slowness. For a freeze
nothing is moved: a shard waits only for its own neighbours, up to 16 rounds ahead, oldest round first, so the nodes
around the frozen one work on their inner shards.

`--nodes 64 --side 16384 --tile-micros 8000 --rounds 400`, at a9f847a, one run each:

| | Seconds | Against undisturbed |
|---|---|---|
| Undisturbed (the ideal is 204.9) | 214.9 | |
| `--freezes`: each node for 2 s, once in 100 s | 228.3 | 1.06 |
| `--freezes --window 1`: a barrier | 826.9 | 3.85 |
| `--straggler` | 216.8 | 1.01 |

**The same mistake again.** On 64 real machines a hard job of 100 short rounds left the solvers 23% busy and stopped for 3
to 4 s at a time. Twelve local nodes did not show it, and neither did the simulator, whose timing tiles had no state and so
moved for free. `--hard` gives them states, hot spots 20 times dearer, and machines that differ sevenfold. Hot shards were
wandering towards nodes that merely had easy tiles, and replaying up to 32 rounds at every stop. Now a node with quick
tiles is taken to be at most twice as fast, a shard moves only if its replay would take under four rounds (so a hot one
moves just after a snapshot), and a node takes no more until it knows what the last ones cost.

`--nodes 32 --side 11520 --tile-micros 4000 --rounds 100 --hard`:

| Seeds 0, 1, 2 | Times the ideal | Work done | Longest silence |
|---|---|---|---|
| Before (c19478d) | 8.6, 6.8, cut off | 186%, 176% | 11.2 s, 6.9 s |
| After (5c21777) | 1.23, 1.42, 1.37 | 106%, 105%, 106% | 3.0 s, 4.3 s, 4.2 s |

Some stops remain, presumably where a hot shard lands on a slow machine. Handing the states over from the old runner would
remove the replay altogether, at the price of a second way to start a shard. That is not built.

## Work done ahead

A task stops after about 25 ms of awake tiles, and threads go first to the oldest unsaved round, then to loans, then to
later rounds. So round 2 never holds up round 1 by more than one task. One process alone does not start the next round
while a verdict is a moment away, since most jobs end there.
