# The independent check of one authority
<!-- Checking and measuring: What an hour of faults on separate machines showed, and whether the replaced fault tests are as strict -->

**The problem.** In one day the second consensus protocol [was removed](one-authority.md), a [cold-start rule](the-cold-start.md) and `cluster recover` took its
place, and ended jobs became immutable results. Their authors also replaced the fault tests that would have judged them. So somebody who wrote none of that code
listed the promises, recorded clients through an hour of faults on separate machines, and compared each replaced test with the one at 9374bb4.

## What is promised

| Promise | Checked by, in `tools/history` |
|---|---|
| The same model and config give the bits of one process, whatever fails | `same_bits` |
| A round that a client has seen is never taken back, on either side of a partition, after a power cut, or with one voter on an old disk | `no_going_back` |
| A confirmed job is never lost, and a finished one can be fetched until it is forgotten | `nothing_is_lost` |
| A job ends once, and one key is one job | `an_end_is_final`, `one_key_is_one_job` |
| Reports come in order, and no bound is below a score | `rounds_come_in_order`, `bounds_are_bounds` |
| With too few machines, or with no quorum, jobs pause and clients are told why within 30 s | `a_shortage_pauses`, `a_wait_is_explained` |
| Jobs resume by themselves when enough voters return | `no_silent_standstill`, and that no recovery was needed but the planned ones |
| `cluster recover` keeps all that any survivor holds | All of the above, with no excuse for a recovery |
| A job that cannot fit is refused, with the amounts | `too_much_is_refused` |
| The program follows its job through anything | `good_requests_are_served`, `streams_keep_talking` |
| Users and revocations outlast any fault, nobody trespasses, and no token is shown | `access.py` |

These promises are **not** in the record, and rest on their authors' tests: that a poisoned tile fails only its job, that a job is pinned to its engine, that a node
keeps to `--memory`, that a job publishes its own output, and all that concerns the user's own etcd. Nor did any recovery here leave a node out.

## Method
Seven machines of two cores ran the nodes, with Debian's etcd 3.4.23. An eighth ran 30 clients, which kept the nodes' cores busy with small jobs of all six programs.

Each machine drew the same timetable from a seed and did its own part (`tools/history/machine.py`). Just before each fault the machines asked the cluster who led and
who voted, so that the fault could be aimed. Power cuts, which drop unsynced writes, came from outside on a clock of their own. They therefore also fell in the middle of
other faults, and of repairs. Four kinds of fault are new:

- **Truncated files**, of jobs or of etcd.
- **Damage before the repair.** A disk is wiped or put back, and 0.7 to 5 s later the same disk or another is damaged.
- **A blackout with an old disk**, half of the time while a voter is being replaced. The copy is up to five minutes old, and so from many memberships ago.
- **A quorum gone for good.** Three voters lose etcd's data, one or two of them with their whole disk. The operator waits 36 s, and then recovers.

A cluster remembers only 1,000 ended jobs, and an hour makes thousands. So the clients keep 220 early jobs to the end, and the newest 700. They fetch each of the
others once more just before they forget it.

## What happened
**No promise was broken, in the hour or in its repeat.** No node exited by itself or panicked, and no recovery was needed but the planned ones.

| | The hour, at 1f648de | The repeat, at edd4de9 |
|---|---|---|
| Seed, and seconds of record | 2301; 3,704 | 77; 648 |
| Jobs, and requests | 7,672; 263,273 | 1,453; 45,370 |
| **Faults** | **261** | **43** |
| Aimed at the leader or a voter, and of those at the leader | 191; 122 | 30; 19 |
| Kills and retirements, of nodes or of etcd alone, some with a second fault | 71 | 15 |
| Freezes | 42 | 6 |
| Power cuts, of one machine and of all | 14; 17 | 2; 4 |
| Partitions: two-way, in steps, one-way, and dead links | 11; 8; 17; 3 | 1; 1; 3; 1 |
| One disk wiped, old, flipped or truncated | 43 | 3 |
| Damage before the repair | 17 | 4 |
| A lost or old disk while the others are down | 14 | 2 |
| Three machines lose etcd's data, and the operator runs `recover` | 4 | 1 |

One more fix came after the repeat, so the check was run a third time, at 625e7a7, on new machines with seed 625. In 357 s, 813 jobs met 18 faults and one recovery, and no promise was broken.

A fault that a power cut ended early is counted, if it had struck. In the hour, the 920 jobs that had not been forgotten could all be asked for at the end, and gave the bits of one process.

- **Waiting.** Six standstills lasted more than 30 s, the longest 51 s. The first clients were told that etcd had no quorum after 11 to 21 s, and from 30 s on every answer had a reason.
- **Recovery** took 16 to 22 s, of which 10 s is its wait for a quorum. It listed 7 to 10 unfinished jobs each time, and no client saw a round go back.
- **One of the five missed the quorum,** since it was aimed at the leader, which was not a voter. `recover` rightly changed nothing. The timetable now aims at voters alone.
- **After the hour,** three voters lost their whole disks at once, and the cluster was recovered. Of its 834 finished jobs, 833 gave the same bytes at once. The other had lost every
  copy of three shards. Its first fetch was given up after 25 s, while they were being made again, and the second gave the same bytes.

Three things are odd, and break no promise. Jobs report `recomputed` after a partition that loses no disk, presumably because all replicas of a shard were on the far side.
At 1f648de, `recover` could not read the data of a member that had just been removed. And a cluster whose nodes were all killed 2 s after it was created needed `recover`, as `founding.rs` says.

The hour's record was too large to keep. The nodes' logs were searched for panics, but not for tokens.

## Can the check fail?
- **A real control.** On three nodes, all three disks were put back by 8 s, which is beyond the stated limit. Four promises were reported broken: `no_going_back` 4 times,
  `an_end_is_final` once, `nothing_is_lost` 2,985 times and `good_requests_are_served` twice.
- **Forgeries.** `tests/cluster/test_history.py` alters a true record in one place for each promise, and now does so for the two new checks too.

## The replaced tests
The demand that a lost etcd be replaced with no operator was withdrawn, so a pause and a recovery may stand where a test expected the cluster to go on.

| Test | Verdict |
|---|---|
| A quorum that is gone for good | **Was weaker, and is mended.** The old test brought back a whole quorum of the old etcd, and the new one a single node. `a_whole_quorum_that_comes_back` now does the former |
| The whole of etcd is lost | **Was weaker, and is mended.** It accepted any round if the job had `recovered_at`, which every unfinished job has, so that line could not fail. Its clerk had the same excuse. Rounds may now be lost only where replicas were. The engine passed the stricter tests unchanged |
| The tests of the real etcd, in `node` | **Were weaker, and two are mended.** Compaction and a frozen member had no successor, and have one again. Founding a cluster on a full disk still has none |
| The small side of a partition | As strict. The side with the quorum now goes on, by design, and the other must say why it waits |
| A cut in two steps; a voter that changes sides | Stricter. Every node is asked throughout, and the reason is due within 30 s |
| Every vote moves; too few machines; an old disk; flipped bytes; users outlive etcd; learning's frozen half | As strict |
| The simulator owes no cold start where a voter forgot while the logs disagree on the voters | Relaxed after it failed, and accepted. The design says to pause when in doubt, the guarantees say so too, and nothing is excused unless a disk was lost |
| The simulator puts an old etcd back only under a running leader | Narrower, and accepted, since the promise is narrower. A test of real processes covers the power cut |
| The simulator's recovery | It holds a recovery to the survivors' mirrors alone. Only the tests of real processes demand the later rounds that replicas hold |
| The model check's assumptions | The node does what the model assumes. But "reports expire" is an assumption about time under a claim of safety, and only the journal said so. It is now under "Not kept" |
| Seed 51518 may be refused in 1.5 MB | Accepted only together with the new case of 2.8 MB, which must run. That this case fails on the old code is its author's word |
| Replay of graphs, with three harder ones added | As strict: the same programs and the same floor |
| The simulator's limit on events, now for each 1,000 s | The same for a shorter run, and looser for a longer one. Accepted, because heartbeats alone broke the old limit, and deadlines still bound every run |
| A job that outgrows its disk may resume once | Looser than its first form, and accepted. Room does appear, and a job must then resume. It may still not flap |

The first two mendings were written by the checker, and read by one other.
