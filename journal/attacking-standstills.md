# Attacking the fixes for standstills
<!-- Many bugs at once -->

Somebody who did not write the fixes of H2, H4 to H6, H8, H9, J2, J3, K6, K11, K13, R7, R11, R13, R22, S8, S13 and S14 tried to break them.

**What broke.**

- [H10](bugs/H10-one-sick-machine.md): one machine that kills its processes failed a good job. J2's fix had caused that.
- [H11](bugs/H11-a-stream-that-only-waits.md): a client stayed for ever with a node whose protocol was stuck. H6's fix had caused that.
- [H12](bugs/H12-an-upgrade-under-a-node.md): a node of the wheel could start no child once the package had been replaced. J2's fix had caused that.
- [H13](bugs/H13-an-output-that-hangs-for-the-leader.md): an output whose storage hung only for the leader went to no other node.
- [H14](bugs/H14-a-root-that-hangs.md): one root that hung kept jobs from opening files under the others.
- `tools/history` and `benches/local_cluster.py` read only the memory of the node's own process. They now add its children, by `tools/footprint.py`.

**What held,** on real processes.

- All three nodes were frozen for 26 s. No read was taken for hung, and the answer was the same.
- One read always took 17 s, on each of three nodes. The job gave its reason after 16 s, and the right answer after 121 s.
- The largest tiles that a node of 128 or 320 MiB admits for `learn`, and one of 320 MiB for `label`, took about half of its memory at most. So the watch on memory is far from killing an honest child.
- The program's file was replaced under a node, which then started a child.
- All six nodes were asked to leave, and the leader was then frozen, or killed and restarted. Three stayed, and the job went on.

Only read, and not run: J3 with recoveries.

**The tests that first showed these bugs** pass, 33 of 34. The other is H5's on input, which no fix can pass: its bystander converges within four rounds, before the fix too, and the silence after its `done` is counted.
The job that the test is about was silent for 15 s, of the 35 allowed.

**The tests that changed.**

| Test | Verdict |
|---|---|
| `test_poison.py` | Stricter: no node may die |
| Two of `test_voters.py` | As strict. They still demand exactly one etcd |
| `MemoryLimit` | Stricter |
| `staged/poison.rs` | The simulator has no children, so its count of deaths can no longer fail, and `test_poison.py` now guards that. A test of poison through a power cut is back, since a verdict now takes two reports |
| Three tests with 400 rounds for 100 | The same faults and demands on a longer job |
| `test_alone.py`, `test_terminal.py` | As strict. They skip only `progress` events, and a kill still follows so many rounds |
| `tests/conftest.py` | It changes how the cores are shared, and no demand |

The two tests that forbid any pause have small tiles. Only 24 s in which not one tile finishes could fail them, and that is worth knowing.

## The second attack

Somebody else then attacked the fixes of H10, H11, H12, H14 and H20, and ran what had only been read. All that broke is fixed.

| Attacked | What broke |
|---|---|
| The child | [The node opened the input too](bugs/H24-a-node-opened-its-input.md), and [stalled calls held memory](bugs/H26-the-memory-of-stalled-calls.md) |
| H10 | [A sick node refused good input](bugs/H25-a-sick-node-refused-good-input.md), and [two sick machines failed a job](bugs/H28-two-sick-machines.md) |
| H11 | Nothing, by reading: the question whether a node is alive passes through the protocol's thread |
| H12 | [A child that never starts](bugs/H29-a-child-that-cannot-start.md) |
| H14 | [A home folder that hangs, and a root behind a link](bugs/H30-a-home-folder-that-hangs.md) |
| H20 | [Nothing](bugs/H20-two-waits-for-one-token.md) |
| Outputs and commands | [Painters that hung for good](bugs/H27-a-piece-that-hangs.md), and [commands that waited in silence](bugs/H31-commands-that-waited-in-silence.md) |

## The third attack

Somebody else again attacked the fixes of H13, H23 to H32, H35, H38 and H39. All that broke is fixed.

| Attacked | What broke |
|---|---|
| H38 | [A scene behind a link](bugs/H50-a-scene-out-of-sight.md), [more errors taken for absence](bugs/H51-more-errors-taken-for-absence.md), and [a cluster's own files](bugs/H53-own-files-taken-for-absent.md) |
| H30 | [A home folder that gives errors](bugs/H52-a-home-folder-that-gives-errors.md). One that hangs opens nothing, unless the node's own account changes the link meanwhile |
| H13 | [Another job's disk](bugs/H54-another-jobs-disk.md), and [endless handovers](bugs/H55-endless-handovers.md) |
| H24 | Nothing |

**What held.**

- Twenty jobs gave the same rounds and the same files in one process, on a cluster, and uploaded. They had all three goals, arrays, rasters with holes, pins, guides, windows and confidence, graphs with forbidden entries, evidence and `--tighten`, and both kinds of scenes.
- An S3 server hung for the leader alone, or denied it. Another node published the right map after 16 s, or 5 s, and no piece was left over.
- One call of an output hung for all nodes for 150 s. The lead moved twice, 43 other outputs each took under a second, and the map was right once the storage answered.
- With EIO at any one call, no output replaced its own input through a link, nor a folder that was not ours.

H23, H25 to H29, H31 and H32 got no new cases.

**The tests.** Those of H35 and H39 fail at 726e734. That of H20's second fix was only read: it holds the lock that every question needs, so without the limit it cannot return.

| Changed | Verdict |
|---|---|
| H13's test | As strict: the same 30 s, and it now shows that its fault struck, and that the old leader changes nothing |
| H39's test | Stricter |
| The hooks in `file_faults.py` and `test_poison.py` | They only add faults |
| `no_job_stands_still_in_silence` | Stricter: it yields all that it did, and more |

## The fourth attack

Somebody else again attacked the fixes of H40 to H43 and H50 to H55, and what the third attack had left. All that broke is fixed.

| Attacked | What broke |
|---|---|
| H41 | [Its margin](bugs/H60-a-late-line-from-a-new-leader.md) |
| H51 | [A link that gives errors](bugs/H61-a-link-that-gave-errors.md) |
| H40, H55 | [The reason's clock](bugs/H62-a-reason-that-began-again.md), [one slow step](bugs/H64-a-slow-step-and-endless-handovers.md), and [a hidden folder](bugs/H65-a-hidden-folder-left-behind.md) |
| H43, H5 | [A confidence of slow input](bugs/H63-a-confidence-of-slow-input.md), and [a check that came back](bugs/H66-a-check-that-came-back.md) |
| H42, H50, H52 to H54 | Nothing, by reading |

**What held.**

- Marginals on arrays, a raster and a graph, and learning on scenes and a graph, gave one process's answer although one node's input or disk hung. None was silent for over 22 s.
- One process alone spoke up within 25 s of waiting when its input, state, temporary folder or output hung, for marginals and for learning on a graph. It then finished rightly.
  `SIGINT` and `SIGTERM` ended it at once, or it said that it was still clearing up.
- A node of one thread that held 63% of its memory found seven hung jobs one by one, as H43 says. The last went on after 39 s, and each that waited for 24 s said so. That costs only time, and we left it.

**The tests.** The unit tests of H20's second fix, H41 and H42 each fail when their fix is taken out.
`test_a_job_that_was_cancelled_holds_no_thread[paused]` failed in four runs of eight on a busy machine, also before these fixes: the small job that probes the threads was paused too, and kept an idle child. It now cancels that job first, and still demands that no child is left.

## The fifth attack

Somebody else again attacked the fixes of H60 to H66, H70 and H71, and ran variants of older bugs. All that broke is fixed.

| Attacked | What broke |
|---|---|
| H61 | [An output waited for its input](bugs/H67-an-output-that-waited-for-its-input.md), and [no node would take one over](bugs/H68-no-heir-while-the-input-gave-errors.md) |
| H63 | [A hung read that was kept for ever](bugs/H69-a-hung-read-that-was-kept-for-ever.md) |
| H60 | Nothing. The program never prints a `waiting` line, and every other reader of a stream skips them |
| H62, H64 to H66 | Nothing, by reading |

**What held.**

- A raster's and a graph's result were fetched over their old files when the input was gone, unreadable for this user, a link to nowhere, a loop of links, or a plain file where a folder had been.
- An operator and a user forgot 96 jobs while the leader was killed twice and frozen twice. No command failed, and no job was left.
- A tile that crashed by a bad pointer, by its stack or by exiting with 0 failed its own job and cost no node. So did one of marginals, three such jobs at once, and one while the leader was killed.
- With one replica or two, the leader or two workers at once left during a job, also an uploaded one. No round was recomputed, and an earlier result was kept. A job also ended rightly when two nodes were asked to leave as a third died.
- Five nodes of eight were frozen or killed, the leader among them, also with one replica and under marginals. No job was silent for over 25 s.
- With nodes 0.9 s apart each way, jobs ended, also uploaded ones, and a user was served by every node.

**What we left.** A *client* that was 0.9 s away each way could not fetch a confidence: it took each node for silent, and gave up after a minute with that reason. At 0.45 s it could. That is now [H85](bugs/H85-a-client-that-is-far-away.md).
If a painter's read hangs for good after the model has been opened, that node keeps it for as long as it is asked every 5 s. So a job's own confidence waits, with a reason, if that happens on every node.

| Changed | Verdict |
|---|---|
| H60's test | Stricter in effect. The old one was allowed to fail, and so held nothing. The new one fails for any wait over 0.66 s, and under a load of 100 all its 120 tries took 0.50 to 0.53 s. The whole second is held by `a_line_every_second` in the promise check, and with half a second's allowance by H6's test |
| Two tests of `test_api.py` | As strict: the same events, and the same error |
| The cancelled job, `paused` | As strict: the slow job is still paused when it is cancelled, and no child may be left |
| The faults `unresolved` and `stuck` | They only add faults |
| H73 in the promise check | As strict as after any other repair. It excuses only the seconds between the new leader's first answer and the command's return, and two breaches now count that did not |
| H74 | The lines of a stream that timed out are held to 1.0 s like all others, and its last silence as before |
| H75 | No assertion has changed, and the hoarder must still be refused. But no usual run now has greed beside failing storage |

`test_a_job_that_was_cancelled_holds_no_thread` failed by chance in its set-up. To check its model takes 10 s of processor time, and the submission was given 20 s. It now waits as for any other step, and its demands are the same.
`export` has a second guard, so a test of H61's two changes there passed without them, and we did not keep it.

## The sixth attack

Somebody else again looked for ways in which the fixes of H67 to H69 lose data, and found none.

- A command replaces no local file while its input is silent. It only writes under a new name, and it looks at that name again after the wait.
- A job's own output does go by the input's name after 5 s. But it was compared in full at the submission, and replaces nothing that has been put there since.
  We moved the input to the output's place, with and without an old map there, and made the output a link to the input. Each time the input's name hung too, the job refused to publish, and the input was unchanged.
- By reading, H68's probe replaces nothing, and the heir makes all the checks again. H69 changes only how long a read is kept.

## The attackers' own changes to tests

Somebody who wrote none of these changes read them.

| Change | Verdict |
|---|---|
| H38's set-up, moved into `write_two_folders` | As strict: the same inputs, fault and assertion |
| The fault `blip` in `file_faults.py` | It only adds a fault. When it strikes it lifts all rules, so it suits only a test with one rule, as its one test is |
| The set-up of `test_a_job_that_was_cancelled_holds_no_thread` | The old test was wrong. We measured 10.3 s of processor time for that submission, so it failed with half a core. No document gives a submission a time, and the 20 s were only the default of `users.submit`. The new one is as strict: the job is the same, it must be accepted and take the threads, and the 20 s and 45 s after its cancellation are unchanged |

## The seventh attack

Somebody who wrote none of these fixes tried them again.

| ID | Verdict |
|---|---|
| H67, H78 | They hold. We submitted a detached job over an old map while the input's names gave errors or hung, for one node of three or for all, with and without `--upload`. With one sick node the job was taken within 20 s. With three, the program gave a reason within 16 s, left the old map alone, and submitted once the storage was back. Where the old map was the input, behind a link, no node took the job |
| H68 | It holds, by reading and by its test |
| H69 | It holds, by reading and by its test. A read that hangs after the model has been opened is still kept until it returns, as a runner's is, and other nodes paint meanwhile |
| H72 | It holds for folders of floats, also tiny ones and in several tiles, for rasters and for the mosaic, from 1e97 to 1e100. Region graphs have a lower limit, which their refusal names. The documents promise 1e100 only for grids |

After H78, `--detach` waits for as long as no node can look at the input. That is as [documented](../docs/http-api.md#how-long-the-program-waits): the three jobs wait for as long as it takes, and say why.
Only a fault of the storage has that effect. A path that is missing, forbidden or outside the roots does not.
A node that gets errors from the *output's* folder still has the job refused at once, since every node must be able to write there.

## The eighth attack

Somebody who wrote none of these fixes tried them.

| ID | Verdict |
|---|---|
| H76 | It holds. A status is unconfirmed only on a node that has long had no leader, and a forget needs a leader anyway. A forget still frees a cluster that is full of descriptions, rounds or uploads, or whose etcd is full |
| H77 | It held only for a job of one tile (H94), and could show a healthy job as `paused` (H95). [Both are fixed](bugs/H94-H95-tiles-across-a-change-of-leader.md). Jobs that had been queued for minutes got no false reason, through many changes of leader or a restart of all nodes. After such a restart, however short, a job whose last round is over 24 s old is `paused` until its first tile is done. Its unsaved tiles are indeed lost, so we left that |
| H87 | It holds, by reading, by its test, and by the tests of hangs and of lost copies on real nodes |
| H85, H93 | They hold. We froze each of four nodes under `watch`. Events stopped for at most 3.5 s, or 4.2 s for the leader, and with all nodes frozen the pause was told within 13 s. The figures were no worse after 25 s with a round trip of 3.4 s, or after four freezes in a row. By reading, a node keeps its longer limit only until its next quick answer |

| Change to a test | Verdict |
|---|---|
| H77's test on real nodes waits for "no progress", and not for any reason | The old set-up was wrong, since a passing reason at the job's start let it kill the leader before there was a standstill. The new one is as strict: the fault and the assertion are the same, and it fails without the fix |
| `sights_with_reason` and `sights_without_reason` in the simulator's referee | They only count, and only in tests. No check, draw or seed has changed |

## The ninth attack

| Fix | Verdict |
|---|---|
| H94, H95 | Nothing was found, by reading. They change only when a job is said to stand still, and nothing that is saved or discarded |
| H97 | Nothing was found, by reading. It only turns a 422 into a 503, for the one error that a stall causes |
