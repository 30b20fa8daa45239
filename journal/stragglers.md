# Stragglers
<!-- The cluster: How not to wait for the slowest machine -->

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

## Tiles that work by turns
Reading the code for the simplifying pass, we saw that a shard's pace was the lesser of its last two rounds, and that in a hard job a tile
rests in every other round. So a shard of one tile seemed to cost nothing, and the leader balanced blind. The simulator's tiles never
rested. Now `--hard` has them work by turns, and pace is the lesser of the last two *pairs* of rounds (b462950).

`--nodes 25 --side 7680 --tile-micros 6000 --rounds 200 --hard`, as multiples of the ideal:

| Seeds 0, 1, 2 | Undisturbed | `--freezes` |
|---|---|---|
| The lesser of two rounds | 1.62, 1.97, 1.89 | |
| Of two pairs | 1.29, 1.24, 1.18 | 1.47, 1.40, 1.45 |

On 64 real machines the cores were then about 2% idle in an undisturbed job. That leaves no slack to hide a freeze in, so the better the balance,
the worse the ratio of a frozen run to a calm one.

## What a freeze costs, and a remedy that lost
We blamed the window. But with `--nodes 36 --side 9216 --tile-micros 13000 --rounds 200 --freezes`, a window of 8 took 109.6 s and one of 16 took 108.6,
against 98.6 undisturbed. The limit is the neighbours: a shard that is three seams from a frozen one can be only three rounds ahead. And the
thawed node, being no faster than the others, never catches up.

So we let a node that has nothing to do borrow tiles from the neighbour that it waits for, with no word to the leader. In a second form it also does so when
its own work is three rounds ahead (3a2acbb).

| Seconds | Without | When idle | When ahead |
|---|---|---|---|
| Simulated, 25 equal machines, freezes | 106.8 | 106.6 | 104.3 |
| Simulated, `--hard`, seeds 0 and 1 | 82, 94 | 78, 102 | 77, 108 |
| The same with freezes | 94, 106 | 87, 115 | 91, 115 |
| 64 real machines, 200 rounds with freezes, one run each | 135 | | 161 |

We took it out. Our guess at the real loss is that a tile with its state is some 50 kB for a few milliseconds of work, and the node that is behind has to send it.

## A slow leader
One slow node had only ever been tried on a worker. When we slowed the leader of 31 machines tenfold, two jobs stood at 99% until we gave up. Leading took
all of its tenth, and the solver, that afternoon at niceness 19, finished next to no task. Loans do not take the tile in hand, and a pace needs finished rounds.

We did not want a rule that takes shards from *any* node whose task is overdue: it cannot tell a starved node from a dear tile, which would wander again.
So only the leader, which among more than 32 nodes runs no shards anyway, gives up a job's shards, once, when a task has taken it as long as 100 tiles
take others. The long job then took 27.7 s against 24.3 undisturbed. The niceness went back to 10 in the same hour.

## Work done ahead

A task stops after about 25 ms of awake tiles, and threads go first to the oldest unsaved round, then to loans, then to
later rounds. So round 2 never holds up round 1 by more than one task. One process alone does not start the next round
while a verdict is a moment away, since most jobs end there.
