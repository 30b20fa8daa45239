# Attacking the quorum's fixes
<!-- Many bugs at once -->

Somebody who did not write the fixes of A1 to A9, A11 to A15, A17, H1, S5 and R6 tried to break them. The 24 cases that first showed those bugs pass on the merged build.

## What broke

- [A20](bugs/A20-merged-owners.md): merging the owners of files could halt the cluster. Fixed.
- [A21](bugs/A21-a-log-without-a-vote.md): a cold start waited for the operator when a member that was being removed had the newest log. Fixed.
- [A22](bugs/A22-cancelled-on-one-side.md): a job that one side cancelled can lose the other side's rounds. Fixed later.

## What held

- Six nodes were split, and one half was recovered. One side then forgot a job, cancelled a running one and finished an uploaded one. Both cancelled another, and both took equal and rival jobs under one key, while one more job ran throughout.
  With either side in either role, all nodes agreed after the merge and after a power cut, and every result could be fetched.
- A flipped bit in the keys of a job, in the databases of two voters of three, made no node deny the job. `recover` restored it with its report. It does take the operator, though one voter is sound.
- Only by reading: revocations merge by union; a full etcd answers the reads of a salvage, and `recover` leaves a full but living etcd to the nodes' own remedy. Damage to the structure of etcd's pages was not tried.

## The two that are said to have no fix

- **A18** stands. The disks that are up are exactly those of an earlier power cut, after which the cluster must resume.
- **A19** stands for the time that the sides are apart. Afterwards both jobs cannot keep their name, since that is the hash of the key. So a client of the dropped job that fetches by name gets the other's result.
  The dropped submission could be run again under another name, but no client would know that name. That was not built.

## The changed tests

| Test | Verdict |
|---|---|
| The two in `test_authority.py` that waited for a node to exit, and their twin in the simulator | As strict. They no longer compare the sizes of files, but demand that a result which only the returning nodes had is served with the same bits |
| The model's "resumes though a disk is old or empty" | Right: resuming with an empty disk is A3. Safety is still checked with empty disks, and now with two damaged ones |
| Two scenarios in `staged/voters.rs` | Right. They allow the operator only after a lost disk, and then allow no loss. Their new twins allow no operator |
| The referee lets a cancelled job gain rounds | Narrow enough: only after a latecomer, only upwards, and the job must stay ended |
| `test_an_ended_jobs_reports_...` | As strict. It waits out `unavailable` in the stream as it did in the status, and demands the same events or error |
| `test_a_frozen_worker_a_dead_leader_a_wiped_disk_and_a_power_cut` | Right. With a wiped voter it demands a pause that names the machine and the command, and then the same answer. With the user's etcd it allows no operator, as before |

## The simulator's operator

Somebody who did not write them compared the checks in `crates/sim/src/world/operator.rs` with those at 80336a2. Two were weaker than the new rules require, and are strict again.

| Change | Verdict |
|---|---|
| A pause is excused if any voter's log is gone | **Weaker.** The rule pauses only a cold start, but this also excused a cluster in which most voters had never stopped. Now it must go on if more than half are steady, or half with one more log, unless the voters are changing. That any old logs must do is stricter than before |
| A pause is excused if no log has every commit | **Needless.** The faults never make old disks a majority, so the excuse could only have hidden a lost commit. It is gone |
| An automatic recovery counts as a recovery | **Weaker.** It may lose nothing, yet it allowed a forgotten job to come back, and answers during it bound nobody. Now only an operator's recovery, or a disk that is lost during one, allows that |
| A node that a recovery has missed is merged in, and no longer stopped and wiped | As strict. It still needs a recovery before it. What that node had confirmed was compared with the truth once, and is now compared whenever a client is shown it |
| `begin_recovery` | The same code, moved |

The check of the promises no longer excuses, or wipes, a node that exits with the file `superseded`, since there is no such file.

## A second attack

Somebody who wrote neither attacked the fixes of A20 and A21, the merge, and etcd's files.

- **The merge** lost more than A22 said: [A23](bugs/A23-two-jobs-under-one-key.md), [A24](bugs/A24-lifetimes-after-a-merge.md) and [A28](bugs/A28-the-rivals-program.md).
- **A20** holds, also for three sides that meet in any order, which its unit test now checks. Beside it was [A27](bugs/A27-a-map-that-both-sides-replaced.md).
- **A21** held by reading. Recoveries from members that start from a snapshot were run for the first time, and passed. A learner that starts from one was not run.
- **Damaged files.** In 108 runs, a power cut damaged some or all of one to five voters: a zeroed page, a truncated or missing file, a flipped bit or a wrong header, in the database or the log, and in some the snapshot.
  Six runs ended with members that disagreed for good: [A25](bugs/A25-a-voter-that-lost-a-key.md) and [A26](bugs/A26-logs-that-lost-their-ends.md). Both are fixed, and their kinds of damage are now tests. All other runs served the same reports again.
  They needed `cluster recover` if a voter's log or snapshot could not be read at all, or if several databases were damaged.
- **Old, lagging and empty disks together.** In 28 runs on three to seven nodes, the one sure witness of a job came back 25 s after the others. No node denied the job. Five runs needed `cluster recover`, all with an empty disk.
- **Bursts of kills, freezes and restarts** of three to six real nodes left no lasting pause: 520 before these fixes, and 505 after all but the last change to A25's. The longest pause was 9 s.
- **The model check** now allows any damage as long as the old disks are no majority. These larger models passed. The others in the two ignored tests were not reached or did not finish in an hour on a busy machine, so they remain to be run.

| Voters, newcomers, entries, changes, elections | Damaged disks | States |
|---|---|---|
| (3, 0, 2, 0, 2) | 3 | 5.0 million |
| (4, 0, 2, 0, 1) | 3 | 8.2 million |
| (3, 1, 1, 1, 1) | 3 | 2.7 million |
| (4, 0, 1, 1, 1) | 3 | 4.3 million |
| (3, 1, 3, 2, 1) | 1 | 11.0 million |
| (3, 1, 2, 1, 1) | 2 | 9.2 million |
| (5, 0, 1, 1, 1) | 1 | 2.6 million |
| (5, 0, 2, 0, 1) | 1 | 3.0 million |
| (5, 0, 2, 0, 1) | 2 | 28.9 million |

## A third attack

Somebody who wrote none of them attacked the fixes of A22 to A28.

- **The merge** broke in four places: [A29](bugs/A29-a-round-that-was-never-committed.md), [A30](bugs/A30-a-rival-during-a-fetch.md) and [A31](bugs/A31-a-stopped-job-that-had-been-further.md) are fixed, and [A32](bugs/A32-a-longer-ledger-without-its-outputs.md) was fixed later. Pages of marks forgot rivals, which is [K23](bugs/K23-a-page-and-a-rival.md). Three sides were not run with real nodes.
- **The comparison of voters** (A25) harmed no healthy cluster. Three and five nodes went through 39 power cuts and 91 starts of a member on its own data, with freezes, while clients submitted, cancelled and forgot 5,900 jobs. No member was taken for damaged.
  Two voters of three that had lost their last revisions served the same report again, in both of two runs. If their damage is equal it goes unnoticed, since they agree, and only the mirrors then guard what was confirmed.
- **A24's test** fails without its fix. A27's was only read: with one record for a name, the higher serial wins, and the test fails.

| Changed test | Verdict |
|---|---|
| `a_round_beyond_the_end_of_an_archived_job_adds_nothing` | **Weaker.** It also guarded a confirmed cancel against a round that was never committed, and its successor did not. A29's test does |
| `a_submission_from_after_a_recovery_beats_any_rival_from_before` | Right. Its successor demands the same of different jobs, and more of equal ones |
| A22's test with real nodes | Stricter: four cases, the labels, and a power cut |
| The cold start's model forbids a majority of old disks | As strict. It never has fewer than two voters, so with one damaged disk nothing is left out. With more, what is left out is A18 |
| The mirror's test of parts without a header | As strict. Which fate the part holds does not matter to it |
| The simulator's operator | Stricter, as the table above says |
| The referee lets a stopped job gain rounds | **Too wide.** One latecomer excused any number of gains for ever. Now each excuses one change |

One check was wrong. In seed 20270210991 the survivors of a third recovery held two confirmed ends of one job, a cancel and a failure. Only one can stay, and the referee expected whichever it had read last.
It now expects the cancel, as [the table of the merge](bugs/A22-cancelled-on-one-side.md) has it, and lets a latecomer's cancel take the place of a failure.

## The attackers' own changes to tests

Somebody who wrote none of these changes read them.

| Change | Verdict |
|---|---|
| After a recovery the referee expects the cancel, if one survivor has a cancel and another a failure | As strict. It still expects exactly one end, at the latest round, and now the one that the merge is documented to keep |
| A latecomer's cancel may replace a failure | Looser, and rightly: two sides have confirmed different ends, which is A19, and only one can stay. It takes a latecomer, never replaces `done` or a cancel, and lets no round go back |
| Each latecomer excuses one change | Stricter than any number. An excuse that is not used does not expire |
| The route `log` in `test_security.py` | Stricter: one more route must refuse strangers |

## A fourth attack

Somebody who wrote none of them attacked the fixes of A29 to A31 and K23, and tried again what had been left.

- **What broke:** [A33](bugs/A33-a-forgotten-rival.md), [A34](bugs/A34-forgotten-on-both-sides.md), [A35](bugs/A35-a-rival-without-its-ledger.md), [A36](bugs/A36-all-reports-at-once.md) and [A37](bugs/A37-a-rival-that-only-a-log-has.md). All are fixed, and so are [A32](bugs/A32-a-longer-ledger-without-its-outputs.md) and the wrong answer after a merge in [A19](bugs/A19-two-sides-of-a-recovery.md). `mark_stopped_jobs` held, by reading.
- **Three sides.** Nine real nodes were recovered in three groups, each of which finished another job under one key, and the inputs were removed. In four runs, with up to six kills of one, three or all nodes during the merge, every result was served with the same bits, also after a power cut.
- **Kills in the middle of a recovery,** in six runs with the cluster's own etcd or the user's, needed no second recovery and denied no job.
- **Two running jobs under one key,** each with an output of its own, were both published after the merge, as arrays and as GeoTIFFs.
- **Old disks** beside voters that had been down, on three, four, six and seven nodes, undid no commit.
- **Equal damage in two or three voters of three** is indeed not noticed by their comparison. But the mirrors show what etcd lacks, the cluster halts and says so, and `cluster recover` restores the job. No node denied it.

| Changed test | Why |
|---|---|
| `a_stopped_job_keeps_its_result_until_the_other_sides_is_at_hand` | It looked for a round whose outputs no machine had. [A32's page](bugs/A32-a-longer-ledger-without-its-outputs.md) has its successor |
| The two tests of R43 | Their client may now be refused the id that two jobs have had, which is A19's fix. The referee allows that only where a test has staged such a rival |

## A fifth attack

Somebody who wrote none of them attacked the fixes of A32 to A37, K35, K36, and the refusal of an id that two jobs have had.

- **What broke:** [A38 to A40](bugs/A38-A40-an-id-that-two-jobs-have-had.md), [A41](bugs/A41-a-salvage-that-is-cut-off.md) and [A42](bugs/A42-a-stopped-job-that-is-not-archived.md), which are fixed.
- **The refused id.** Clients that followed both sides' running jobs ended with the refusal, and so did `status`, `watch`, `fetch`, `cancel` and `forget`. Both jobs went on under their new ids. Python and the page in a browser were not tried.
- **Salvage** restored all reports of a job of 4,200 rounds from one member's data, also when the node was killed in the middle.
- **Marks in two pages** (A34) kept two old disks from bringing their jobs back, in runs with real nodes. There is still no test of that.
- **By reading,** a spare counts in the budget as any job does, and no repair overwrites a result that waits for its spare.
- **Left as they are,** and found only by reading. A different job that a log has and etcd never committed also makes a confirmed job's id refused. The id is refused too if the sides' jobs differ only in their output.
  If a job is displaced, and only then a third history brings the word that it was forgotten, it stays under its new id.
- **A32's simulator test** fails without its fix. So does A35's, though only if the later guard for unreadable files is taken out as well.

| Changed test | Verdict |
|---|---|
| A32's expected failure | Rightly replaced. It asked for a copy of round 4, which no machine had. Its successor demands three copies of round 2, in four orders and after a power cut, and that the spare goes in the end |
| The referee accepts a refused id if `has_rival` | Narrow enough. Only the tests that stage a rival set it, it excuses one message, and what they demand of the results is unchanged. The random scenarios still allow no such refusal |

**The larger models of the cold start** ran side by side for 32 minutes, on a busy machine. None found a counterexample.

| Voters, newcomers, entries, changes, elections | Damaged disks | States |
|---|---|---|
| (3, 1, 2, 1, 2) | 1 | 27.1 million |
| (4, 0, 2, 1, 1) | 2 | 13.9 million |
| (4, 0, 4, 2, 1) | 1 | 42.3 million, and not finished |
| (4, 1, 1, 1, 1) | 2 | 18.5 million |
| (4, 1, 2, 1, 1) | 1 | 23.6 million |
| (5, 0, 1, 1, 1) | 2 | 20.5 million |
| (5, 0, 2, 2, 1) | 1 | 20.8 million, and not finished |

## A second reading of A50, A51 and A42

| Changed test | Verdict |
|---|---|
| The referee accepts a replaced end from a node that is behind (A50) | The old demand was wrong: an unconfirmed status "may be behind", as 0.2.0 said too, and that node took nothing back. Confirmed answers are judged as before. The excuse has no time limit |
| The referee accepts an end that a missed node brings (A51) | The old demand was wrong: clients had been told both ends, and the same merge was allowed once the recovery was over. It is a little wider than it need be, since `returned_ends` is never used up, and outlives a later recovery |
| A42's expected failure | Rightly replaced, and stricter. It asked for one copy of round 2. Its successor demands three, in eight cases and after power cuts, and that the spare goes in the end |

In both seeds a job that was confirmed as cancelled ends otherwise. That falls short of "a job ends once", and no system could avoid it once both ends have been told.
It takes only a recovery and a disk that returns. The old quorum need not have lived, which is the one case for which the guarantees named it at this reading.

- **R52** was read, and no job was found that it keeps from being archived. A leaving or sick replica gives up its slot once a fit one is complete.
- **R53** was read. Each further try needs a gain, so a reading ends. Values come once each, in the order of their keys.
- **A42** keeps no logs in a cluster that was never recovered, except until a node that did not know its identity has heard from the leader.
  But the copy of a log for a spare did not ask for room, so in seed 20270703219 a node went beyond its `--disk`. That was the only failure in 3,400 seeds from 20270700000.
  That is [A54](bugs/A54-a-copy-that-did-not-ask-for-room.md), and it is fixed.

## An attack on A42, A52, A54 and A55

| Fix | Verdict |
|---|---|
| A42 | It kept a node from folding a log that a spare needs, but not from taking a folded one, and only once the node knew of the spare: [A59](bugs/A59-a-folded-log-before-the-spare.md) |
| A52 | It held for its case. By reading, it trusted any stop in a mirror that was last checked under the log's identity, even one that a later, unfinished merge had put there. [A53](bugs/A53-a-cancel-in-another-mirror.md) has replaced it |
| A54 | It held, by reading. But it lets a log wait for long, which made A59 likelier |
| A55 | It mended one of several gaps in how a node merged its log: [A56](bugs/A56-a-longer-ledger-in-a-log.md), [A57](bugs/A57-a-losing-rival-in-a-log.md) and [A58](bugs/A58-other-work-in-a-log.md) |

The forgotten job that stayed under its new id, which the fifth attack had left, is [A60](bugs/A60-a-mark-that-comes-late.md).
The referee's `returned_ends` (A51) no longer outlive an operator's recovery, unless some disk still has that end. Within one recovery an end cannot be used twice, since ends change in only one direction.

## A38 to A41, attacked in turn

Nothing was found in A38, A40 and A41, by reading. The tests of A40 and A41 were run with their fixes taken out, and both failed.
A39 had left out [the check of a user's output](bugs/A63-a-repeat-with-an-edited-output.md), which is fixed. A repeat whose upload is on no node that is up still gets the refusal that names both jobs, and not its own job.

## An attack on A53 and A56 to A60

| Fix | Verdict |
|---|---|
| A53, A56, A57 | They held, by reading and in 15,000 fresh seeds. The tests of recoveries pass on real nodes with a release build. A ledger that is held back still has its reports rescued, which now has a test |
| A53's limit | By reading, a round that was never committed still counts if no mirror has the cancel, and the mirror beside the older log lacks the job altogether. It did so before the fix too. It adds a correct round to a cancelled job, and loses nothing |
| A58 | It held, by reading. It refuses an id only if two different jobs were submitted under its key. A repeated submission of the same work never makes an id contested |
| A59 | It held, by reading and in those seeds |
| A60 | It missed a mark in a page: [A61](bugs/A61-a-late-mark-in-a-page.md) |

These changes to tests were checked by somebody who had not made them.

| Change | Verdict |
|---|---|
| A53's test no longer expects a panic | It is stricter. It demands the same round and end, and adds a node that comes late |
| A37's unit test archives its confirmed job | It is as strict. A log is only its way to fill the mirror, and the rival still outranks that job. It passes no longer because the job is displaced, but because the rival is held back. A58's test shows that the leader keeps both |
| The simulator keeps old logs until they are merged | It is right. The real driver does so, by the same `has_merged_into`, and reads them before each identity |
| `returned_ends` is pruned at each recovery | It is stricter, since it only takes excuses away |

`test_the_clients_of_two_jobs_under_one_key_each_find_their_own_again` had failed once on an overloaded machine, and its traceback was lost. It then passed 30 times of 30, five at once, so the cause is not known.
By reading, one request in it was not repeated: `rivals` asked once for the list of jobs, which is rightly refused while the leader changes. It now waits for that answer.

A sweep of 40,000 further seeds had two failures, and neither is caused by how logs are salvaged. Seed 20280232753 is [A62](bugs/A62-a-pause-for-disk-that-outlasts-a-partition.md).
In seed 20280233046, which failed before A53 too, the referee appears to be wrong. A recovery has one survivor, whose disk is then replaced by an older one, so that no node has the newest identity. The three nodes of the identity before it regain their quorum, and rightly run the job.
The referee counts only the newest identity's etcd as usable, and demands a pause. It was left as it is.
That check has since been changed ([A74](bugs/A74-a-recovery-that-no-disk-remembers.md)), and the change was reviewed, by reading, by someone who did not write it.
It is right. It excuses a pause only if no disk at all has the newest identity, and the newest that is left has a leader and is not halted. No node could tell that from a cluster that was never recovered.
Each recovery has a number of its own, so there is no tie. The new code draws no random numbers, and sets only `last_usable`, on which only the demand for a pause depends. The checks of answers, durability and progress are as they were.

[A70](bugs/A70-a-latecomer-that-never-leaves.md) held, by reading: a result is listed only if it is still held and goes further than the copy once it is read, so none is deleted or brought back. A read beyond the 4,096 that may be out at once is only started at the job's next change.

## A reading of A61

Nothing was found. A displaced job is forgotten only for a mark with its own former id, nonce and fingerprint. A mark always wins over a living rival, so no job that is merely displaced leaves such a mark.

The change to `rivals` in `test_recoveries.py` is as strict. It asks the same node, and repeats only a request that got no list. The first list that comes is judged as before.
