# Checking updates and rules
<!-- Checking and measuring: What finds the wrong answers of a new feature, a record under faults or a model of our own? -->

**The problem.** Updates, rules, `--aoi`, `--min-area` and a new way of reading arrived together. For 0.3.0 [the recorded check](the-promise-checks.md) had missed nearly every bug,
because it compares a cluster with one process, and both can be wrong alike. So somebody who wrote none of these features tried three ways, and counted what each found.

| Way | What it found |
|---|---|
| Read the code, and try the input that its assumptions leave out | A continental polygon on a UTM grid pinned nothing, and one in the Pacific pinned everything. Features across the dateline were dropped. `areas` dropped the class 255. A large patch's hectares were 6% off. `predict(update=True)` mixed two networks, and kept a window of an update that it had overtaken. A reviewer's pin was undone without the warning. `changed_pixels` missed holes. A map that was fetched early claimed a minimum area |
| Fuzz combinations against a model that is written from the documents | A guide with a rule for borders gave a bound 73 nats below the job's own labeling, in a job that claimed to be within 3; 12 of 72 cases failed so. `--min-area` with a pin never ended. Rules were applied twice to a seam, in 4 of 60 cases. Borders differed between instruction sets. Polygons around a pole were misplaced. A confidence was up to 0.00026 off, where 0.0002 is promised |
| Record a cluster under faults | Two fixes for silent voters that were not enough, a store whose drafts were never removed, and one late reason. It showed no wrong bit |

All of these have been mended, but for the silent voters and the late reason. The first way was the cheapest: most of its finds took one script of a few lines.
The second mostly found bugs that need two features at once, each of which had passing tests. Three of them came on its second seed, so
`test_random_rules`, `test_random_updates` and `test_random_layouts` are worth running with a new `SEAMLINE_TEST_SEED` after any change to the solver.

**Wrong guesses.** We expected an update to miss a change: a sidecar, a Zarr's attributes, the order of a mosaic's files or bands, another file of the same size and time, or the reach of a filter. It missed none.
A cheap test of that needs no model: touch every file after an update, update again, and no tile may have changed. Nor did two clusters on one store, or damaged results there, lose anything.

## What the record gained

- **Reviewers.** Two correct one map at once, on a disk, in the store or detached, and repeat until they succeed. Each version must be one that a single process makes for some order of the corrections.
- **A survey** of 315 tiles with a sea and holes, with and without `--min-area`.
- **Both sides of a recovery.** With a store, the recovered side is no longer hidden from the clients, so all promises are checked across it.
- A map's proof and its kept version's are no leftovers. A third is.

## The runs

They shared 32 cores with builds, at a load of 100 to 300. Those from 68390406 on have the reviewers.

| Commit | Seed | Nodes | Faults | Seconds | Jobs | Breaches |
|---|---|---|---|---|---|---|
| 954b8f19 | 219096 | 3, 4 workers, a store | 12 of workers and the store | 362 | 816 | None |
| d505d81f | 97289 | 5, a store | The 5 with which a recovered side had denied confirmed jobs | 397 | 692 | None. The old side confirmed no `forget`, so that went untried |
| d505d81f | 104566 | 5, a store | 2 recoveries, with both sides in reach | 300 | 501 | None |
| 03845859 | 231868 | 7 | The 9 with which the quorum had been lost | 408 | 653 | **It was lost again** |
| 03845859 | 48710 | 7 | 4 of `silent_deaths` | 380 | 594 | **It was lost once** |
| 03845859 | 38921 | 3, 4 workers, a store | The upgrade from 954b8f19, and 4 | 377 | 558 | A slow install gave no reason for 5 s |
| 68390406 | 558879 | 3, 4 workers, a store | 8 of workers, the store and power | 264 | 387 | Proofs were taken for leftovers |
| b3649036 | 969606 | 3, 4 workers | 8 of workers and the leader | 318 | 629 | The same |
| d938fc31 | 708386 | 3, 4 workers, a store | 8 of workers and the store | 406 | 533 | Drafts stayed in the store, until 20df9d25 |
| d938fc31 | 139348 | 5 | The upgrade from 0.3.0, and 7 with `constant_turnover` | | | Stopped without a verdict; see below |
| Before 87b6061e | 231868 | 7 | The same 9, after the second fix | 441 | 527 | The drafts |
| Before 87b6061e | 48710 | 7 | The same 4 | 423 | 496 | The drafts. **The quorum was lost once** |
| f1052f44 | 427724 | 5 | The upgrade from 0.3.0, and 11 of power, cuts and disks | 254 | 477 | None |
| e3751e0f | 743891 | 3, 4 workers, a store | 11 of workers and the store | 526 | 502 | **A slow install gave no reason** |
| e3751e0f | 103535 | 5, a store | The upgrade from 954b8f19, and 4 with a recovery | 476 | 409 | None |
| e3751e0f | 426949 | 7 | 8, with both kinds of turnover | 496 | 624 | None |
| e3ad1c9c | 316864 | 3, 4 workers, a store | 8 of workers | 353 | 561 | None |
| e3ad1c9c | 486456 | 5, a store | The upgrade from 954b8f19, silent deaths, a power cut and a recovery beside a quorum | 437 | 750 | None |

The last five ran on ten cores, two or three at a time. In seed 743891 all core nodes were killed while a map of a few chunks was at 99% of its publishing. The next publisher took 28 s to finish it, for a cause
that is not known. So the job stood still for 34 s without a reason, where 30 s are promised. Its map was right.

Seed 139348 was a badly chosen run. `constant_turnover` destroys all three copies of some results, and those of an older engine cannot be made again. It did show that a fetch of
such a result waits for a minute, and gets no final refusal.

## Silent voters are still open

The three failures have one shape. A follower of etcd falls silent a second after a learner was added. Its removal is never logged, and another voter is in charge four seconds later, although the first is alive.
That one is the next to fall silent, and nobody removes it, though three of four voters run for five more seconds. In the run in which each victim was itself in charge, each was removed within 3.6 s.

Both fixes made silence count sooner, and did not change this. Our guess, which is untested, is that removing a silent peer blocks the leading member of etcd for some seconds, so that it cannot vote either.
No test shows it but `tools/promise_check FOLDER --nodes 7 --seed 48710 --seconds 300 --faults silent_deaths`, on a busy machine.
