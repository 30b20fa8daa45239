# A log remembers its answers
<!-- Data in and out: How a repeated step knows that it has nothing to write -->

## The problem

0.6.0 took a command for a repeat if a list of jobs had its key, and left OUT alone if the first output's *lineage* had the job's answer. An update was compared with the versions of the inputs in the current map's proof. Each of these is a guess, and each lost corrections: [a fresh run begins a new lineage](bugs/RC7-a-script-that-makes-its-map-twice.md), [a list may be stale](bugs/RC1-a-repeat-during-an-outage.md), [the first date may be gone](bugs/RC8-only-the-first-date.md), and [the proof does not say what `--changed` named](bugs/PB3-another-change-taken-for-a-repeat.md).

## The decision

A commit records its *step* beside the name of its answer, and the same record adds both to a list in the log's state. The step is a hash of the user and the job's key. A state folder now draws a key of its own, since a new folder must start afresh though its job be the same.

Each output of a repeated step is then in one of four conditions.

| The log has the step's answer | OUT | Condition |
|---|---|---|
| Yes | Shows it, unedited | Shown |
| Yes | Shows a later map | Replaced |
| Yes | Shows a map from before the step, which a restore, a fetch or a run without a key has brought back | Undone |
| No, or the files are gone or edited | | Missing |

If none is missing or undone, nothing is written. If some are missing and none is replaced, all are written. Anything else is refused. *Undone* was not in the first design. Without it, a script of a label without a key and an update with one would exit with 0 on its second run, and leave the map uncorrected.

An update that the log knows is not planned again. It takes its job's plan, focus and calibration, and is submitted as any command is, so one comparison decides whether two commands are the same. The commit checks the list too: of two runs of one step that overlap, the second cannot replace a map that has followed the first.

## Where to keep the list

These are counts of requests, for a log of n versions. Nothing was timed.

| Option | A commit | A keyed command | Why not |
|---|---|---|---|
| Walk back through the records | 0 | n in a row | Every first run pays, and 1,000 versions are 100 s in a store |
| A marker object for each answer | 1 write | 1 | It is not atomic with the commit, and 0.6.0 would not write it |
| The whole list in each record | 0 | 0 | The log grows with the square of n |
| **The last 32 in each record, and the numbers of the records with earlier ones** | 0 | n / 32, side by side | Chosen. A record grows by up to 2.3 KB |

0.6.0 drops the list when it appends a record, but keeps what each version says about itself. So a state without a list is completed by the walk, and the next commit stores the result. The format's number stays, and a team may mix releases. Commits of earlier releases have no step. They count for a state folder of an earlier release, and for the guard of `fetch`, by the name of the answer alone.

## Wrong guesses

- The job's id looked like the step. But the same script on a new cluster has new ids, and would replace the corrections.
- The answer's name alone is not enough: a new key with the same input must start the map afresh.
- A forgotten job seemed to free its key. It does not: the cluster refuses that key.
- A `fetch` that repeats itself could have left OUT alone too. It would then exit with 0 and not have written what it was told to. It is refused instead, and only if the map has been updated since.
