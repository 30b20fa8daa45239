# Fair shares
<!-- For its users: Why small jobs waited behind a huge one -->

We want the slowest 1% of small jobs, beside a huge one, within 3 times their idle time plus 5 s. Nodes already took
turns between *jobs*, so a user with ten got ten shares. The benchmark, `benches/fair_shares.py`, showed something worse.

## It was memory, not threads

With the largest job that the cluster admits, small ones were not admitted at all: they ran when it ended. On 4 nodes of
one thread and 2 GiB, on a loaded machine, with a development build:

| | Slowest 1% | Of their allowance | The same, without the busy users |
|---|---|---|---|
| Before | 15.7 s | 2.53 | 2.47 |
| Turns between users, a reserve, and a line | 6.7 s | 1.07 | 0.35 |

The 15 s were merely what that huge job had left to do. What remains is the busy users waiting for their own jobs.
[docs/sharing.md](../docs/jobs.md#fair-shares) has the figures of a quiet machine with twice the threads: 0.21, 0.34 and 0.93.

For the reserve we weighed a fixed part of each node, which would refuse ordinary models on nodes of 256 MiB, and letting
small jobs overdraw, which gives up the promise that admitted jobs fit. Instead a long job pays a seventh on top of what
its *shards* take, so only jobs near the cluster's limit notice: the largest fell from 29,923 to 28,133 pixels square. A
job that has lost a machine takes the reserve back before it pauses.

## Why one run used all of its allowance

Three later runs gave 0.98, 0.48 and 0.20, and their seeds' largest small jobs take 1.46, 1.02 and 0.61 core-seconds. A busy user always has four jobs in the cluster, and
with equal turns the short ones leave at once, so soon all four are large. Each then has a quarter of about a sixth of eight threads, and takes over 4 s.

To run one user's small jobs in the order of submission had been tried (6a1f644) and removed (8aa30e9), on runs with *different* seeds, where the seed decided more
than the order. That was a wrong conclusion. With the same seeds, the three variants side by side on one host for 30 s, which slows them all:

| The slowest 1%, of their allowance | 850234 | 304563 | 77120 |
|---|---|---|---|
| Equal turns | 2.28 | 0.96 | 0.31 |
| **In the order of submission** (535af9c) | 1.31 | 0.62 | 0.30 |
| And small jobs count twice against long ones | 1.22 | 0.67 | 0.26 |

Alone on the host, with the day's quicker solver too, the first three seeds then gave 0.73, 0.24 and 0.15 (543535b). The third variant gains too little to give up equal shares between users. Whoever keeps enough jobs in the cluster can still exceed any allowance.

## What lost

- **Letting brief jobs borrow an eighth of a long one's disk.** The simulator's data is the worst, and a disk overflowed.
- **A reserve of disk** like that of memory (16e7327). It refused the 40-gigapixel job: 2.8 TiB of 2.6.

## What the simulator found

Its seeds had at most three jobs, seldom on a cramped cluster. From 4,000,000,000 on they now have up to ten, of two users
and three priorities, always on one. The first 2,000 or so found:

- A job that was paused just as its round became durable was never judged, since no further report was to come.
- A deadlock: a job waited for the disk of a paused one, and held that one back. A job that has started is now never held.
- A job was paused in the one mode whose logs cannot restore it.

**One thing is not mended.** In about 1% of crowded seeds a node's disk grows past its `--disk`: 4 of the last 400, such as
`cargo run -p seamline-sim -- replay 4000002377`. The hundred that `make test` runs have no such case. It is older than
fair shares: with the reserve, the holds and the pauses switched off, 3 of 400 seeds did the same. Admission compares sums over all nodes, and a job near that sum does not lie evenly on
them. Asking twice the room of a job that starts beside others made no difference that these counts can show. Nor did
choosing holders by what their disks really hold, which also broke the limit of the test with dead links, and went. It takes admission node by node. One early seed also left a node with 487 KB of
memory a second after its last job was forgotten; it has not come back, and its cause was not found.

Both were [taken up later](gradients-and-weights.md#disk). The overflow came from snapshots beyond the frontier. A like leak was put down to the
pieces of a lost message, which a link kept for as long as other messages came.
