# Attacking the budget
<!-- Many bugs at once -->

Somebody who did not write the fixes of K1, K2, K8 to K10, K12, A16, R17 to R19, S1, S3, S6, S9 to S12, S16 and S17 tried to break them, on real processes.

**What held.**

- The 21 cases that first showed these bugs pass with all fixes merged. Those of S count a node's memory together with its child's.
- A job that is paused at the limit for records can be fetched, before and after a restart, and then cancelled, fetched and forgotten. The three results are equal, and its user's next job runs.
- A job that fills the disk while it spills keeps to `--disk` and `--memory`, with one replica and with three. It pauses and resumes a few times, and then stays paused with the amount. A small job runs beside it.
- By reading, the users (3,000 tokens) and the owners of files (8,192) are bounded, though outside the budget.

**What broke.**

- [K16 and K17](bugs/K16-K17-two-limits-as-promised.md): two promised limits had been widened. Both are restored.
- [K18](bugs/K18-etcds-own-log.md) and [K19](bugs/K19-a-node-too-small-for-the-records.md) were found, and [K15](bugs/K15-marks-of-forgotten-jobs.md) was known. All three have been fixed since.
- With etcd's quota lowered below what it holds, there is no leader, and `forget` gets 503 with "database space exceeded". The quota has to be raised again.

**Not tried** until the second attack, below: a graph's piece that decodes to many times its size, and 10,000 ended jobs at once.

**The tests that changed.**

| Test | Verdict |
|---|---|
| `test_a_failed_read_of_a_spill_changes_no_bit`, from 20 to 58 MiB | As strict. It demands that a read has failed, and the same bits |
| `etcd_does_what_the_plain_map_does` | Stricter. It has the same reads, and one of a page |
| The tests of links | Only a new field of a message |

## A second attack

**What broke.** [Two kinds of input expanded beyond what was counted](bugs/K20-K21-input-that-expands.md), and [a restart undid K17's limit](bugs/K22-a-second-share-of-uploads.md). No way past K16's limit was found, by reading.

**Each fix was taken out**, to see its test fail.

| Taken out | Its test |
|---|---|
| K16's limit; the room that is kept for small jobs | The test in `storage/room.rs` fails for each. K9's test on real processes does not notice the second |
| K17's half | Fails: one user takes 132 of 200 MiB |
| K9: a lack of room counts as an error of the disk again | `[shared]` fails: no small job ends |
| R17, both parts | Fails, at 153 MiB. No node joins late in it, so the choice of replicas now has a test of its own, in `scheduler/pool.rs` |
| Reading etcd's quota; the remedy for a full etcd; the pause at the limit | Each of the three tests was still waiting when it was stopped after 250 s. With its fix, each takes under 20 s |

**Filled to each limit.** Three nodes were filled until they refused. Then the leader was killed, and then all of them. Each time an old result was fetched with the same labels, and after `forget` jobs ran again.

| Limit | How it was reached | In `test_budget.py` |
|---|---|---|
| Records in memory | Descriptions of 1 MB on nodes of 256 MiB | Yes |
| etcd's quota | The same, with a quota of 24 MiB | Yes |
| Uploads | Two users, on disks of 64 MiB | Yes |
| Disk | 19 results on disks of 32 MiB. The next job waited, and said for how much | No, it takes a minute |
| Ended jobs | 10,011, on nodes of 1 GiB, whose highest peak was 194 MiB | No, five minutes |
| Users | 3,000 with names of 64 letters, on nodes of 256 MiB, whose highest peak was 54 MiB. One could still be revoked | No, 25 minutes |

Two of these rooms do not come back with `forget`. An upload stays for an hour after it was last sent, or after its node started, so new uploads wait that long. Tokens never come back, and the refusal says to make new credentials.
The limit of 1,000 unfinished jobs was not filled.

3,500 jobs were forgotten while a node was down that had 50 of them. After a restart of all three, no job was back, and every seventh key was tried and refused.

On 64 real nodes of 2400 MiB and 7 GiB of disk, a dry run admits `mosaic:200000x200000`. It needs 80.9 of 111 GiB of memory, and would fit on 28 of them.

## A third attack

Somebody who wrote none of them tried to break the fixes of K15 and K18 to K22.

**What broke.** [A page of marks forgot a rival](bugs/K23-a-page-and-a-rival.md), and [each new leader made more room in etcd's memory](bugs/K24-a-new-leader-and-etcds-log.md). Both are fixed.
The HTTP API's page said that a repeated `forget` gets 404. An operator has always got 200, and the page now says so.

**What held.**

- The leader was killed six times amid large submissions. No job was lost, none came back, and none waited for long.
- A forgotten job gets the same answers to seven requests and five commands while its mark is loose, once it is packed, and after a restart of all nodes. Its key stays refused.
- Three nodes of 256 MiB were filled with descriptions, and one was recovered alone. It had every job, and its peak was 121 MiB.
- The tests of the authority, the voters, cold starts and crashes pass with etcd's new settings.
- By reading, no submission can end a node that is up: records are admitted only into memory that every such node has free.

**Suspected by reading, and not shown.**

- Salvage reads all of an old etcd at once, and the reports of archived jobs count only against etcd's room. Half a million rounds of them might take a survivor with less than 1 GiB past its memory. To make so many takes over an hour.
- A node that is too small to count for the room can still be ended by the rounds of running jobs. If most voters are such nodes, they need more memory, or the cluster a recovery, before `forget` works.
- If both sides of a recovery forget their jobs under one key, only one mark counts. An old disk can then bring the other job back, under a new id.

**Not tried.** Packed weights, and the sixteenth of the disk that a restart opens again, which no user can bring about.

| Test that changed | Verdict |
|---|---|
| `test_a_node_that_is_too_small_for_the_records_keeps_to_its_memory` | As strict on memory, with the same jobs and limit, and with two more ways in. It no longer demands an answer from that node, which is K19's recorded cost. It adds that nothing is lost |
| The seeds' `loose_marks_max` of 1 or 2 | As strict. It draws no random number, so no seed's jobs or faults change. With 2, a single mark still stays loose |

## The attackers' own changes to tests

Somebody who wrote none of these changes read them.

| Change | Verdict |
|---|---|
| K18's test, moved into helpers | As strict: the same 80 descriptions and the same 48 MiB |
| The HTTP API's sentence on a repeated `DELETE` | **Weaker than the page at 80336a2,** which promised 404 to everybody. The program is unchanged, and gave an operator 200 then too. The frozen list promises only that a repeat is safe (21) and that the job stays forgotten (22), and both hold |

## A fourth attack

**What broke.** Three earlier suspicions were right: [weights were not counted](bugs/K28-the-weights-of-an-open-job.md), [rounds could end a small node](bugs/K26-rounds-that-ended-a-small-node.md), and [restarts added up to a larger share of uploads](bugs/K27-a-sixteenth-for-each-restart.md). All are fixed.

**What held,** by reading. K24: every claim to lead carries the count on, whether it wins or not. A leader that dies takes only its last transaction's bytes with it.

## A fifth attack

Nothing was found in K25 to K28. `test_budget.py`, `test_keeping.py`, `test_limits.py` and `test_greed.py` pass with all of them merged.

- **K26,** by reading. A node that counts for the room has twice that room, so only one that does not count can pause a job. The reason names it.
- **K28.** On 64 real nodes of 2400 MiB and 7 GiB of disk, a dry run still admits `mosaic:200000x200000`, with 80.9 of 111 GiB of memory, and on 28 nodes at least. Only jobs with weights, and those that learn, need more than they did.

| Test that changed | Verdict |
|---|---|
| K15's and K25's tests, which are now one | Stricter than K15's, which waited for room: it has the same 400 jobs and allows no refusal. It does not depend on the machine's speed, since the leader counts again before it refuses, and packs at each commit. On a busy machine it passes without the fix of K25, so that is guarded by its test in the simulator |

## A sixth attack: requests that wait

Somebody who wrote none of the fixes sent 400 requests at once to each of fifteen routes of a node of 256 MiB. One client waited without reading, and another hung up. The jobs had large descriptions, 1,200 rounds, or a large result in one shard.

**What broke.** [Blobs that were read at once](bugs/K41-many-blobs-read-at-once.md), [requests for pictures](bugs/K42-a-description-for-each-waiting-request.md) and [JSON that grows](bugs/K43-json-that-grew-when-it-was-parsed.md) each took a node past its memory.
[Dry runs deposed the leader](bugs/S44-dry-runs-that-deposed-the-leader.md), and [renewals kept the operator out](bugs/S45-renewals-that-kept-everybody-out.md). All are fixed, and no node then held over 62 MiB in the same floods.

**What held.** Event streams, logs, progress, tiles, usage, small uploads and submissions, and refused submissions beside 3,000 jobs. So did five users who uploaded blobs of 8 MiB through five nodes. The highest peak was 105 MiB.

**Not tried.** Floods of pieces of a raster, and floods through many nodes at once.

**The cases that first showed the bugs of 0.2.0** were run again at d0e64602, at a load of about 300. Of 342, 337 passed.

| Case | Why it failed as written |
|---|---|
| M12 | It is [open](bugs/M12-a-proof-that-tiles-cost.md) |
| R14 | Its 20 MiB are less than the process itself takes, so [K12's fix](bugs/K12-what-one-process-needs.md) refuses the job. It passes with 58 MiB |
| H5, on input | Its bystander converges in round 4, and the silence after that is counted. It passes with a bystander that has no end |
| M11 in tiles of 2, and N4 | They ran out of time on that machine. M11 takes 19 s of a processor, and passed unchanged in a second run. N4 passed with a longer limit |

| Test that changed | How |
|---|---|
| `test_a_job_whose_rounds_would_fill_etcd_pauses_alone_and_goes_on_after_a_forget` | It asked for the job's state twice in each look, and took no answer and then `running` for a stop. It now asks once, and demands the same. That was found by reading |

## A seventh attack: the fixes of the sixth

Somebody else looked for ordinary use that those fixes refuse or hold up, on three nodes of 256 MiB, and found none. Thirty users at once, through one node, got no refusal and waited under a second, at a load of about 110.

| Fix | Verdict |
|---|---|
| K41 | It holds. Thirty users renewed the same twelve blobs of 8 MiB. By reading, a waiting read starts whenever another ends or fails, and one is always allowed |
| K42 | It holds. Thirty users asked for labels, classes and sketches. Without a quorum, six requests of one user all had their 503 within 13 s, so a turn is not held for good |
| K43 | It holds. The only list among the settings is `class_weights`, and 4,096 of those pass the limit. Weights, penalties and legends are not settings. Eight uploads of a model with a table of 180 x 180 ran at once. By reading, a record of files grows less than 20 times, so the limit on a submission comes first |
| S44 | It holds. Thirty dry runs of `mosaic:200000x200000` took 0.3 s. Without a quorum, a dry run gives its turn back after 12 s |
| S45 | It holds, in the same renewals and uploads. By reading, a renewal gives its turn back after 24 s at most |

**Two of their tests could fail by chance,** and were changed.

| Test | How |
|---|---|
| S44's | It demanded that the leader stay the same. But a leader that the machine stalls rightly hands over, as three stops of half a second showed. And without the fix the burst takes a quiet leader under 4 s in all, which need not depose it. The same burst must now leave a commit for every two dry runs, and less than a second of processor time for each commit. The fix ensures the first at any load. Without it the test failed three times of three |
| S45's | It asked twice who leads, and would have killed the node that it talks to if the answers differed. It now asks once |

**The change to `test_a_job_whose_rounds_would_fill_etcd_...` is as strict as before.** It waits for the same states, and all that it then asserts is unchanged.
