# Checking an upgrade with the real programs
<!-- The cluster: How to know that an upgrade gives no client a wrong bit -->

**The problem.** The tests of 0.6.0 used a stand-in for the release before, which answered as disk format 5. The real 0.5.0 had the same format number as 0.6.0, got a vote, and [scrambled maps](bugs/OP1-a-dropped-order.md). A stand-in does only what its author expects of the old program.

## The options

| Option | What it finds | Why it is not enough |
|---|---|---|
| Stand-ins | That the guards work as designed | It missed that none of them applied |
| The corpus | That what a release has stored still opens | The old program never runs, so it harms nothing. One part now holds a cluster that it has harmed |
| Building old releases in CI | All of it | Each is a whole release build more, and CI has five minutes to spare |
| A tool that is run by hand, with the old programs | The same | It has to be remembered, so the steps of a release name it |

We keep the first two in CI, and added the last as `tools/upgrade_check.py`.

## What the tool does

Four nodes run the earlier release. Five clients submit, fetch and read with both releases throughout, on inputs in strips and in squares. Whatever they get is compared with one process of the job's own release.

1. One node is down, and the others are killed and upgraded, and killed twice more as they convert. The late node returns with the old program, and another dies. Then all are upgraded.
2. With a store, the old disks are put back under the new store, and the old program is asked to recover.
3. The disks and the store are put back from their copies, and the old release runs again.
4. The nodes are upgraded one at a time, and then all are killed.

After steps 1, 3 and 4, every node must give every job that was confirmed in that history.

## The runs

Each took about five minutes, on a machine with a load of 70 to 260. The first two used a build with disk format 8 and numbered outputs, and the next two one that also keeps learning's decisions in the store.

| From | To | Store | Seed | Answers | Refused | Wrong |
|---|---|---|---|---|---|---|
| 0.5.0 | 0.7.0 | yes | 1 | 1,088 | 885 | 0 |
| 0.6.0 | 0.7.0 | no | 2 | 1,015 | 685 | 0 |
| 0.5.0 | 0.7.0 | no | 3 | 937 | 687 | 0 |
| 0.6.0 | 0.7.0 | yes | 4 | 1,185 | 749 | 0 |
| 0.5.0 | 0.6.0 | yes | 1 | 1,195 | 777 | 51 |

The last row is the control. The tool also reported there that the old node had got a vote, and that 0.5.0 had recovered from the later store. Refusals are many, since the cluster is down or mixed for much of a run, and half of the submissions have the wrong engine.

**What it does not try.** Its kills lose no unsynced writes, as a power cut would. Its store is the mock of `tools/bucket.py`. It runs only small labeling jobs, whose clients write `.npy` files: no detached outputs, updates, learning or users, and no workers.
