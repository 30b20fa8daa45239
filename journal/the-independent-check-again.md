# The independent check, again
<!-- Checking and measuring: The same on the final build, with published maps, and a verdict on each changed test -->

**The problem.** A day after [the last check](the-independent-check-of-one-authority.md), much of what it had tested was replaced. The log holds patches and quiet
entries, and seldom states. A refused connection is taken for a crash. A recovery restores reports, a lost result gets a final refusal, publishers are fenced, and
ended jobs are kept. So somebody who wrote none of that listed the promises again, recorded clients on the final build, and read each fault test that had changed.

## What is promised

The promises of the last check all stand, and are checked as they were. These are new, or were not in its record.

| Promise | Checked by, in `tools/history` |
|---|---|
| A job's own output appears whole, with one process's pixels, and the earlier map stays until then | `a_map_is_whole_and_the_latest` |
| A publisher that wakes late leaves a later job's map alone | The same. Each `.zarr` and `.vrt` job overwrites the one before, while another client keeps reading |
| `done` means that the output is in place | The same, and `done_means_published` |
| What a killed or cancelled publisher leaves is removed | `publishing_leaves_no_pieces`, once the faults are over |
| An ended job is never forgotten unasked, also beyond 1,000 of them | `nothing_is_lost`. The clients now keep all but one in twenty to the end |
| A recovery restores the reports of ended jobs | `rounds_come_in_order` and `same_bits`, since at the end every job is watched again from round 1 |
| Only what cannot be recomputed gets a final refusal | `no_going_back` and `good_requests_are_served`. No input changes, so any such refusal is a breach |
| Replay from the new log gives the same bits, and a hasty verdict of death costs only time | `same_bits` and `no_going_back`, with more restarts at once and more short freezes |
| A job for an engine that no node has is refused, and a result names its engine | `a_foreign_engine_is_refused`, `same_bits` |
| A node keeps to `--memory` | Each machine notes its node's peak before each fault, by the kernel's word. With jobs this small, that can only show a leak |

These are **not** in the record, and rest on their authors' tests: poisoned tiles, nodes of two engines in one cluster, a real limit on memory, a full disk, an input that
changes or goes missing, the refusal at 10,000 ended jobs, lifetimes, and the user's own etcd. The jobs have at most 32 rounds, so what only long jobs do to the log is not
in it either. Each `.tif` has a name of its own, because a late writer may put an older one back, as the guarantees say. The figures of speed and accuracy are not checked here.

One check was changed. It demanded that a job has ended when its cancel is answered, which no job with an output of its own had ever met. Such a job
answers `publishing` until its pieces are removed, as `docs/rasters.md` says, and that one state is now allowed. It must still end, and only once.

`test_history` also failed once in ten runs before any fault. It had drawn two scenes of 10 x 6 pixels with no annotation, which 9374bb4 refuses too. Such small scenes are now fully annotated.

## Method

Seven machines of four cores ran the nodes, with Debian's etcd. An eighth ran 34 clients and an S3 server. There was half an hour, so the timetable is twice as dense as the
last one: mostly kills and short freezes, 2 to 5 s apart, which also strike while a damaged disk is being repaired. Power cuts, which drop unsynced writes, came from outside on a clock of their own.

## What the rehearsal found

Four minutes at 88d9882, with seed 901, **broke two promises**. Both concern a job that is publishing, which no record had held before. No bit, map or result was wrong.

| Promise | What a client saw | Cause |
|---|---|---|
| A client that must wait is told why within 30 s | The quorum was lost while a job was publishing. After 37 s its status was still `publishing`, with no reason | In the ledger such a job is done, and only unfinished jobs were shown as paused |
| An event stream has a line every second | Three streams of publishing jobs were silent for 6 s, on nodes that answered every probe | They asked for the job's status, which waits for a leader |

The real run began at 0c03f15, and showed both again. It was stopped after eight minutes, when they had been mended, and begun anew with the same seed.

## What happened

**At 9df1392, no promise was broken in 233 faults.** One check did complain once, and that check was wrong, as told below. No node exited by itself, no log had a panic or a token,
and no recovery was needed but the two that were planned.

| | |
|---|---|
| Seed, and seconds of faults | 1905; 1,620 |
| Jobs, and requests | 6,106; 130,190 |
| **Faults** | **233** |
| Aimed at the leader or a voter, and struck one | 176 |
| Kills and retirements, of nodes or of etcd alone | 88 |
| Freezes | 59 |
| Power cuts: of one machine, of five for 45 s, and of all | 11; 1; 19 |
| Partitions of all kinds | 10 |
| One disk wiped, old, flipped or truncated | 18 |
| Damage before the repair | 19 |
| A lost or old disk while the others are down | 6 |
| Three voters lose etcd's data, and the operator runs `recover` | 2 |

A fault that a power cut ended early is counted, if it had struck. Six more never struck.

- **Every kept job was asked for at the end.** Of 5,900, 5,870 gave one process's bits, and 30 had been cancelled before they had an answer. All gave their reports from round 1. Their owners had forgotten the other 206.
- **Maps.** 1,577 jobs had an output of their own, and publishing was begun more than once for 133 of them. All 39,250 readings found what they should: the latest map, whole, or none before the first.
- **Waiting.** Four standstills lasted 32 to 59 s, and from 30 s on every answer had a reason. The recoveries took 19 and 22 s.
- **Memory.** The highest peak that was noted was 382 MiB, of 2 GiB allowed.

**The check that was wrong.** `streams_keep_talking` reported one silent stream. Its reader had spent 11 s retrying a cancel, and meanwhile the node lost its power and came back. A power cut closes no
connection, so the reader then waited on a dead one. The check had looked only at the last 6 s, in which the node was well. It now demands one process since the stream was opened. With that it finds nothing
in this record, and still finds the three true silences in each of the two earlier ones.

**Two more fixes to recovery came after that build,** both from the simulator. They were checked only on one machine, with seven nodes, 34 clients, maps in a folder and no power cuts. At 27c5756, 937 jobs met
24 faults, two of them recoveries, and no promise was broken. At 7853aa8, 290 jobs met only four faults, one of them a recovery, and none was broken either. No old disk came back in that one, so it did not reach the line that was mended.

This is half an hour, and not the hour that was asked for. The record was too large to keep.

## The changed tests

They were read, and not run against the old code.

| Test or check | Verdict |
|---|---|
| The main job is refused on 100 machines, then 50, then 10 | **Was weaker, and is mended.** The old check was wrong, since the job now fits. But the number was lowered until the test passed. It is now admitted on 24 and refused on 20, which is stricter than ever |
| A doctored label is caught by the audit | **Was weaker, and is mended.** It had come to accept any complaint, and was on nobody's list. It passes with the old demand |
| The referee accepts a final refusal | Accepted, with a gap. It needs a changed input or a poisoned tile, and the disks are searched for the result. But during a storm they are not, so the refusal means "on no node that the leader can reach" |
| A survivor whose disk is swapped during a recovery owes nothing | Accepted. The old check demanded what the recovery could never have heard |
| The operator waits for one node before `recover`; the run waits for its last visitor; an owner forgets again after a recovery | As strict. Each old check blamed the cluster for what the simulated people did |
| Uploads are not read after 58 minutes | As strict. It spares only jobs that are forgotten or were never admitted, whose uploads are promised for an hour |
| The check of replay | Stricter. It takes the borders from outside the log, and counts only restores that replay something |
| The planted stale multiplier | The same bug, in the new log |
| More than a thousand ended jobs | The promise was reversed on purpose, and the new test holds the new one |
| The tests of publishing, and the copy of a bucket that skips a deleted object | As strict. A map that lacks a piece still cannot be read |
| The tests of the network wait for their port | As strict. Only the binding is tried again |
| Seeds 7701478 and 8007155237 fail, and their check is unchanged | Rightly left so. By [their account](voters-in-doubt.md) the pause is safe and documented, but the bar of 100,000 seeds without an exception is missed |
| Narrow trees for decisions, refused connections, stutters, and power cuts while etcd is flaky | More faults, under the same checks |

**Seed 8002005949 narrowed a promise.** There etcd lost a commit with one voter on an old disk, and another emptied long before, whose vote had been given away. That was within the limit
as it was written. The guarantees now count a disk as empty until its node has rejoined, which excludes the case honestly, but does not close it.

Reading the pause for lost input found one defect, which is mended: a retry that succeeded could erase the news that the input had changed.
