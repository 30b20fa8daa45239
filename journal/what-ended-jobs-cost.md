# What ended jobs cost
<!-- The cluster: Attempts on the leader's memory and on the time of a takeover -->

**The problem.** After 2,000 ended jobs the leader should be within 50 MiB of its idle size, and a takeover as fast as on an empty cluster. With
[archiving](the-lost-result.md) it was 57 MiB above, and a takeover took 0.10 s against 0.02. **Both bars are still missed.** Every figure below is one run of
`benches/ended_jobs.py`, or of its first half, on a busy machine.

## Memory

| Attempt | MiB above idle | |
|---|---|---|
| As it was | 62 | |
| No huge pages at all | 70, of anonymous memory | The idle size falls by 13 MiB, and the later one does not. Not kept |
| Every lasting thread collects its own pages when the node is idle. Before, a separate thread did, which cannot reach theirs | 58 | Kept |
| That, and mimalloc neither retains full pages nor reclaims any | 58 | Not kept |
| That, and mimalloc searches 64 pages for the fullest, and reclaims across threads | 51 | It would slow every allocation of the solver. Not kept |
| That, and an idle node copies what it keeps of ended jobs to fresh memory | **40** | Kept |
| The same, once the cluster keeps all 2,000 jobs | **78** | The present state |

**A wrong guess.** We blamed the allocator's settings, and tried three. What mattered was that a job's few lasting bytes were allocated among its logs and tiles, and pinned their pages.

**Why it rose again.** Until now the cluster forgot the oldest of more than 1,000 ended jobs, so the benchmark weighed only half of its jobs. That destroyed results whose owners had set no
lifetime, and it is gone. A cluster now refuses new jobs while it keeps 10,000, a number that we chose and have not run.

A leader that has only just taken over is 62 MiB above idle, so most of what is left is not the debris of running jobs. We have not weighed its parts. By arithmetic, 18 MiB is the index of
the 138,000 results on each node, at 130 bytes each. One record for each range of shards would be the next thing to try.

## The takeover

Nearly all of it is the one read of etcd: the first node joined 91 and 136 ms after the election, and all had joined 9 ms after the first. We timed other layouts of that read against one etcd 3.4,
15 times each, in turn.

| Layout, of 1,000 ended and 1,000 forgotten jobs | Median, ms |
|---|---|
| As it is: two keys for a job and one for a forgotten one, in pages of 2,000 | 38 |
| One page | 35 |
| Without the forgotten jobs | 28 |
| And one key for a job | 19 |
| The same bytes in ten values | 14 |

None comes near the empty cluster's, so none was built. Only not reading would: the leadership could carry a digest of all ledgers' versions, and a leader whose mirror matched it could start from that.
But mirrors and etcd shed rounds at different times, and the safety of every takeover would rest on that digest. The gain is 0.14 s at 2,000 jobs (0.17 s against 0.03), in a pause that clients see as 3.9 s either way,
since the old leader must first be missed.
