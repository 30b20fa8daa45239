# The independent check
<!-- Checking and measuring: What somebody found who did not read the code -->

The cluster's tests were written by the people who wrote the cluster. This check was written by somebody who did not
read it: from the five promises, CONTRACT.md and docs/. The list is [docs/guarantees.md](../docs/guarantees.md), and the
recorder and the checker are `tools/history`.

## The problem: right bits prove too little

Replay is deterministic. A cluster that reports round 9, loses it and computes it again gives the same answer as one that
kept its promise. So the checker has to look at *when* things were said.

| Option | Verdict |
|---|---|
| Compare the final answer with one process's | Kept, for every report and every window fetched. Blind to rollbacks, as the control below shows |
| A general search for a linearisation | Not built. A job's state only grows, so "no read shows less than one that ended before it began" is the whole condition, and takes a sort |
| Read the nodes' disks | It needs the engine's formats, and the simulator does it |
| Cut the power for real, and forbid `recomputed` | Kept. It is how a client can see that a round was not durable |

Each node has a reader to itself, so that a request is always waiting in the socket of a frozen or deposed leader. When
too few machines were up is worked out from probes, and not taken from the cluster or from whoever did the harm.

## What was run on the first day

Four clients each submit, follow, cancel, fetch and forget one small job after another, with random shards and windows.
One runs `seamline label --upload` and deletes its files; one joins streams midway; one asks for too much.

| Machines | Faults | Count | Jobs | Requests | Build | Breaches |
|---|---|---|---|---|---|---|
| 5 separate | Power cuts that drop unsynced writes: 3 of one, 4 of all; every disk slowed | 8 | 437 | 8,567 | 172b3ef | 0 |
| 5 separate | 3 two-way and 4 one-way partitions (the leader on the small side in 5); the leader frozen for 2.6 to 12 s; clocks set by an hour or a day; 5% loss with delay | 15 | 608 | 13,544 | 172b3ef | 0 |
| 5 separate | A disk of 10 operations a second; the leader's disk full; all full; 3 machines down for 42 s; the leader destroyed and replaced | 5 | 662 | 16,794 | 9c871d6 | 0 |
| 5 separate | Models up to 512 x 512; freezes of 3.7, 4.3 and 5 s around the timeout of 4; power cuts | 6 | 115 | 4,680 | 4441153 | 0 |
| 4 and 5 local | Kills of one, two or all; freezes; wiped and old disks | 88 | 953 | 16,188 | up to 172b3ef | 0 |
| 7 local | All three seats of etcd killed or frozen for 22 s | 5 | 594 | 11,617 | 172b3ef | 0 |
| 5 and 7 local | Cuts through the relay, and freezes | 51 | 210 | 15,249 | up to 172b3ef | **finding 1** |
| 5 and 7 local | The same kinds, after the fix | 84 | 320 | 12,949 | 9c871d6 | 0 |
| | | **262** | **3,899** | **99,588** | | |

No wrong bit, rollback or lost job was seen. With three of five machines down, the first client was told after 3.7 s.
A power cut of all machines cost 7 to 10 s without a new round, and some partitions 15 s.

### Again, after the last fixes

On 2fe1aa8, with new seeds. `test_history.py` passed on two cores. The run with larger models was not repeated.

| Machines | Faults | Count | Jobs | Requests | Breaches |
|---|---|---|---|---|---|
| 5 separate | Power cuts, with no recomputation allowed | 8 | 197 | 4,351 | 0 |
| 5 separate | Partitions, freezes of 3.7 to 12 s, clocks, loss | 15 | 493 | 11,498 | 0 |
| 5 separate | Slow and full disks, too few machines (told after 1.0 s), a machine destroyed | 5 | 270 | 10,672 | 0, but **finding 4** |
| 5 local | `soak.py crashes` | 42 | 739 | 14,144 | 0 |
| 7 local | `soak.py cuts` | 48 | 281 | 12,599 | 0 |
| 7 local | `soak.py seats` | 11 | 664 | 17,466 | 0 |
| | | **129** | **2,644** | **70,730** | |

## Can the checker fail?

- `test_history.py` forges its record in 19 ways, and each must be caught by the promise that it breaks.
- **A real control**: the same program with `fsync` made a no-op by `LD_PRELOAD`, and two power cuts. `no_going_back`
  broke 4 times and `nothing_is_lost` 9,065 times. `same_bits` held throughout. So did `nothing_is_recomputed`, which I
  had expected to catch it: whole jobs vanished instead. That check has so far failed only on a forgery.

## Findings

1. **Links that never came back.** After a cut through the relay healed, a node's queue stayed full for good. Once no
   round was saved for 20 s, and once for 67 s with all seven nodes up and every job `running`. The transport trusted
   TCP to notice a dead peer, and the relay acknowledges what it drops, as a proxy may. On real partitions the same
   build recovered. Fixed with pings, in 9c871d6. **My checker passed both records**, since the jobs ended eventually. I
   saw it in the list of quiet stretches, and then added `no_silent_standstill`, which fails the second.
2. **A finished job could not be forgotten**: "has not ended", with status 400. `test_history.py` showed it on two cores,
   in the hands of the store's author, who traced it to a thawed leader that refused without asking the store, and fixed it.
3. **Open**: asked about the first, the protocol's author confirmed that a link which stays dead between two workers is
   not handled. The job says `running` until it heals.
4. **Open: a new store that cannot be founded costs 30 s more.** With every disk full, all three members of etcd exited,
   and the founding of a new store failed too. The shortage came next, and the store was founded only 31 s after the
   machines were back: 110 s without a round, of which 57 were the faults themselves. Jobs said `paused`, with "too few
   machines are up" although all five were, and nothing was lost. I first took it for a deadlock that only the next fault
   had broken. Full disks alone did not bring it back in six local tries. Full disks with the seats frozen did, twice:
   the cluster recovered by itself, 30 s after the failed founding and 22 s after the disks were free.

## Fault tests that their authors changed

| Change | Verdict |
|---|---|
| Simulator, `Pause`: count the machines that were up at any time in 30 s | The old check was wrong, but this was **looser than needed**: machines taking turns were excused for 30 s. Now 12 s, and only then (d1d7444). Accepted |
| Simulator, `Durability`: a file corrupted under a running node counts until it restarts | Right: no node can know, and `Repair` reads the real bytes |
| The same for its unsynced bytes (d6bfea0) | **Looser than needed**: it excused an acknowledgement before the sync. Now they count from the next sync (d1d7444). Accepted |
| Simulator: overlapping freezes merge | Right: added up, they outlasted the calm in which progress is demanded |
| Simulator: a store that can be lost is fenced, unless its whole roster has left | Right for the nodes' own store, and tried for real above. The loss of a user's etcd is now not simulated |
| Simulator: idle memory is weighed 10 s after the last duplicate; a blob stored twice counts once | Same limits. Accepted |
| Simulator: clients forget ended jobs when another waits for their disk | Same time limit, and the job must then finish. Accepted. It takes the node's word that the disk is short |
| `--patience 100` in the tests' job | As strict: same model, rounds and guard |
| The relay asks the kernel for one socket | As strict: it drops the same bytes |
| SIGINT is reset in the child | As strict, and only now is the signal delivered under a background shell |
| A pause may say "2 of the 4 machines" | Accepted: the count is still demanded |
| The first nodes leave together (cfdad40) | **Lost a case.** They now also leave in turn |
| A smaller model in `test_alone` | Put back |
| The tests' job has four times the work, and three tests run 400 rounds (6669acf) | Justified: the test failed its own guard, that the job outlast the fault, after the solver grew faster. Faults and assertions are the same. It will recur with each speed-up, until the job is held back and not sized |

# The second day: three goals, graphs, and users

Again by somebody who had not read the engine, but for the simulator, in order to review its changes.

## What the checker had to learn

| Problem | Options | Choice |
|---|---|---|
| Beliefs, weights and a graph's labels can be fetched only through the program | Decode the tiles in Python, which would copy the engine's formats; or run `seamline fetch` | The program, with its exit written down as a status. It may give up only after the documented 10 s. It picks its own node, so each node's reader also asks for `best`, to keep a read waiting at a deposed leader |
| What is the right answer for round 17 of a running job? | Trust the digest in the report; or stop one process at round 17 | Stop one process. I expected annealing and the lag of learning to depend on `--max-rounds`, and they do not: every fetch of every kind could be compared in full |
| "The best so far" means something else for each goal | | For labels, the best score reported. For marginals, the last round with a digest. For all three, no earlier round than the fetch before, and after the end the result |
| A token must be recognised in logs, but a record is passed around | Keep the tokens, their hashes, or their ends | The last 12 of 73 characters |
| A revoked token may rightly work on a node that is cut off | | It is held against a node only when that node's own probes have been well for 10 s. So the promised 2 s are not checked |

Thirty clients: a reader and a prober for each node, two onlookers, one who fetches, one who asks for too much, one who trespasses, one
who adds and revokes guests, one who tries their tokens, and the rest own jobs. All users count their retry keys from 0, so that they collide.
There are 18 kinds of job, and a run fails unless each has finished. `test_history.py` now forges its record in 51 ways.

## What was run

On seven separate machines of two cores, with the clients on an eighth. Only faults that really struck are counted.

| Build | Faults | Seconds | Count | Jobs | Requests | Breaches |
|---|---|---|---|---|---|---|
| 8f6ada3 | Disks: slow, full, wiped and old, etcd's among them; flipped bits, also in etcd's files; five machines down for 40 s; all seats killed | 437 | 23 | 2,142 | 42,376 | 0 |
| 8f6ada3 | Network: freezes of 2.7 to 22 s; partitions, both ways and one way; dead links between workers; clocks set by up to a year; loss and delay | 432 | 29 | 1,445 | 30,804 | 0 |
| 8f6ada3 | Power cuts of one machine and of all, with no recomputation allowed | 186 | 15 | 528 | 12,461 | 0 |
| 4048202, the last | Disks | 438 | 23 | 2,331 | 45,448 | 0 |
| 4048202 | Network | 436 | 29 | 1,389 | 30,500 | **4: finding 5** |
| 4048202 | Power cuts, and then a kill or a freeze about every 7 s, with no recomputation allowed | 395 | 44 | 1,019 | 26,199 | 0 |
| 4048202 | The same, after a partition of the seeds, and with wiped, old and damaged disks | 395 | 42 | 1,278 | 27,060 | 0 |
| | | **2,719** | **205** | **10,132** | **214,848** | |

On one machine, with `soak.py` on five or seven nodes, no breach was found:

| Build | Kinds | Seconds | Count | Jobs | Requests |
|---|---|---|---|---|---|
| Between 99c80b3 and 6e08579 | `crashes`, `rot`, `cuts`, `seats` | 564 | 66 | 632 | 25,039 |
| 208813a | `crashes`, `rot`, `cuts` | 655 | 133 | 942 | 30,453 |
| 4048202 | `crashes` | 224 | 37 | 672 | 14,378 |
| 8166446, after the fix below | `cuts`, `crashes` | 238 | 28 | 242 | 11,748 |

Four more runs, on builds that still had finding 5, passed as well. Random cuts do not find it.

No fault test reaches round 256 under a penalty table, where the solver changes its method. So I ran `strait-table-t64` once on 4048202, with kills,
a wiped disk and a restart of all between rounds 250 and 283. It gave the bits of one process.

## Findings of the second day

5. **Mended only in part: a round that clients had seen was taken back.** Three of seven machines were cut off for 16 s, with the leader and two of etcd's three
   members. After 4 s the leader took the other four for dead and recomputed their shards on its own side. After 7 s it saved and reported a round
   of two jobs. After 10 s the large side founded a new store from its own witnesses, and gave `confirmed` statuses one round earlier. The fence
   keeps two stores from working at once, but lets the old one confirm what the new one cannot know.
   - The bits stayed right, so only `no_going_back` could see it, and only in the fraction of a second before the rounds were made again. The same
     plan had passed on 8f6ada3, as had the local cuts on seven nodes. `test_store` has this very partition, and looks only at the final answer.
   - It is easier to show with new jobs. Set up that test's partition and submit to the leader at once. On my one try nine jobs were confirmed
     after 3.9 s, and the large side answered 404 for all nine until the partition healed. Had the small side died, I expect that they would have been lost.
   - Five machines cannot show it, since their small side has too few for three replicas. The first day's runs on separate machines used five.
   - A lease of 3 s in place of 4 did not mend it: jobs written under the lease were still confirmed at the burial. With 8166446 the leader also shows
     nothing after a burial until the store has answered afresh. A clean cut then confirmed nothing, in two tries of two.
   - **Still open**: cut off three machines, and the fourth 1, 2 or 3 s later. The fourth's pledge outlasts the burial of the others, and in each try seven
     confirmed jobs were unknown on the large side. It seems to need pledges that are newer than the burial.
   - The fix was checked only on one machine. The runs on separate machines were not repeated after it.
6. The HTTP API's page did not name `goal` and `reading`; I learned them from error messages. Mended.

Findings 3 and 4 have been mended. Jobs went on, after a pause of 7 s, over links that stayed dead for 35 s. With every disk full for 12 s, no round was saved
for 8 and 13 s, and the pause named the disks.

## Fault tests that their authors changed

| Change | Verdict |
|---|---|
| `tests/cluster` speaks TLS, sends tokens and allows roots | As strict. The stalled uploads carry a token, so they still get past the door, and the noise has a new case |
| The simulator draws learning, graphs, users and crowds | Only in new ranges of seeds. The old 2,000 keep their meaning, and the referee is untouched |
| 100 crowded seeds in `make test`, while 1% of such seeds were known to fail | They passed only because the range missed those. Now mended, and four seeds that failed are in the test |
| The simulator draws again if a scene has no annotation | Accepted: one named input error, in new seeds. Any other still panics |
| `rig.kill` scans the processes once for all victims | The same condition |
| The map in `test_graph_faults` has less noise | Accepted. A better solver proved the old one optimal in round 7, and the test failed its own guard before any fault, which I reproduced. The new one runs 80 rounds through the same faults |
| The Ctrl-C test's child installs Python's usual handler | As strict: a background shell had switched the signal off |

# The third day: faults that are drawn, and aimed

Once more by somebody who had not read the engine, but for the simulator's changes.

## The problem: an hour of faults had found one hole, by luck

Finding 5 had shown in one partition of dozens, and the same plan had passed before. The faults were a list written by hand, in which machines went by their
numbers, so a cut met the leader and etcd's quorum only by chance. Random cuts on one machine never found it.

| Option | Verdict |
|---|---|
| More of the same, for longer | An hour for each hit is too slow to judge a fix by |
| One directed test for each suspected hole | Kept, as regression tests. They find only what somebody has thought of |
| A driver that sends each fault to the machines | One cluster at a time, and a step that is late delays the rest |
| **Timetables drawn from a seed, over a line-up by office** (`tools/history/faults.py`) | Chosen. Just before a fault, each machine asks who leads and who has a seat, and does its own part. The same timetables drive `soak.py` |

Each kind is a story with drawn times, and the new ones go for the arguments in the documents. "A majority of the roster" invites cuts that creep, a machine
at a time, or just after a death or a join. "Majorities meet" invites `amnesia`: let some lag, take away those who went on, and bring one back without its disk.
With these, 2 of the first 5 creeping cuts took rounds back, and the first 7 faults with lost disks gave three new findings. The 217 faults of the rehearsal
on separate machines, of all kinds, showed only the known hole, twice, and finding 10.

Since no machine needs a driver, several clusters run side by side, each with its own clients and record. That gave 77 minutes of record in 26, and sizes
that had never been tried: 3, 4, 6, 8, 9 and 25 machines. Power cuts, slow disks and loss are drawn apart from the timetables, so they also strike in the midst of other faults.

## Findings of the third day

5. Finding 5 is closed. It could also happen on six machines, and take back a job's end. [The small side](the-small-side.md) has this fix and the next three.
7. **A cancelled job became done.** The old leader came back with the job's end, which nobody had been shown, after a new store had confirmed the cancel.
8. **A node on an empty or an old disk completed a majority**, and the store that it helped to found took rounds back. One disk was lost, and the others who knew were
   only down for 17 s. The first fix covered empty disks. `test_small_side` has both.
9. A wiped node with no leader answered `GET /v1/jobs` with an empty list, in which nothing could say that it was not confirmed.
10. **Event streams fell silent** on a live node that lagged, for as long as the client waited: 12 times in the rehearsal. The promise of a line every second had been
    listed as not checked. My first check of it also blamed the streams that a power cut had left hanging, and now demands the same process throughout.
11. **A forgotten job's files stayed for good** if all nodes restarted just after. I was measuring memory, and saw 364 MB under a job of 270 variables. `test_limits` has it.
12. **A node that started on a full disk kept the 5 MB that it had measured then**, and paused and refused jobs after the disk was freed. Thirteen drawn faults
    with full disks had passed, because my own story ended with a restart. I thought of it when I read the new rule about seven eighths of `--disk`.

The checker had two faults of its own. It let a running job that learns give any round's weights, or none. And it would have called a round "saved during a shortage"
that was saved before, and first seen 30 s later: one was seen after 27. Both changes were reviewed by somebody else.

Findings 7 to 12 were mended the same afternoon. The regression tests are `test_small_side` for 5, 8 and 9, the simulator's seeds with a roster for 7,
`streams_keep_talking` for 10, `test_limits` for 11 and `test_local` for 12. `test_history.py` now forges its record in 54 ways.

## The whole check again, after the last fix

On 9c3314d, with fresh seeds, once. The machines had one core each, and each cluster's clients had a machine of four. Faults are counted from each machine's own notes of what
it did or found on waking, but loss and slow disks from their plan. A power cut of all counts once for each cluster that it struck. [The kinds](the-promise-checks.md#the-checks-on-separate-machines) are listed with the later checks.

| Machines | Timetable, beside power cuts, loss and slow disks | Seed | Seconds | Faults | Jobs | Requests | Breaches |
|---|---|---|---|---|---|---|---|
| 5 | None, and no recomputation allowed | 1684351 | 555 | 23 | 838 | 31,416 | 0 |
| 7 | All kinds | 1684352 | 554 | 33 | 658 | 34,922 | 0 |
| 7 | Cuts | 1684353 | 554 | 29 | 743 | 29,629 | 0 |
| 9 | All kinds | 1684354 | 555 | 33 | 851 | 43,001 | 0 |
| 5 | Disks and crashes, under models of up to 320 x 320 | 4757061 | 542 | 33 | 402 | 28,105 | 0 |
| 7 | All kinds | 4757062 | 544 | 29 | 613 | 34,097 | 0 |
| 6 | All kinds | 4757063 | 545 | 30 | 957 | 35,182 | 0 |
| 3 | All kinds | 4757064 | 543 | 30 | 544 | 23,862 | 0 |
| 7 | Disks, clocks, freezes and second faults | 4757065 | 543 | 37 | 1,177 | 43,077 | 0 |
| 23 | All kinds | 5979152 | 523 | 27 | 879 | 74,057 | 0 |
| | | | **5,458** | **304** | **7,662** | **377,348** | |

Of the jobs that finished, 3,478 labeled, 1,642 found marginals and 1,845 learned; 425 used weights, 402 a warm start and 131 `--tighten`. The control without `fsync`
broke `nothing_is_lost` 98 times in two power cuts. As on the first day it lost whole jobs, so `nothing_is_recomputed` has still failed only on a forgery.

**What this does not show.** The hour is a sum: no cluster lived for more than ten minutes, so nothing that wears out slowly would be seen. The jobs are small. And the
rehearsal found less than a few minutes of aimed faults did, so a clean run says most about the stories that we have thought of. A power cut of all machines costs about 10 s
without a new round, and faults on top of each other cost up to 72 s, for 52 of which too few machines were up.

## Fault tests that their authors changed

| Change | Verdict |
|---|---|
| The simulator replaces its store beyond creeping cuts | In new seeds only; the old draw the same dice. The new leave out old and corrupt disks, which only real processes test there |
| The tiles of the simulator's hard job work by turns | Same limits and the same work in all. Accepted |
| The fault tests' jobs are solved once for all of pytest's workers | The same jobs and guard. Accepted |
| Mine: `soak.py` follows the timetables | The reviewer found two faults **weaker than before**: the seats stayed away for less time, and fewer of etcd's files were damaged. Put back |
