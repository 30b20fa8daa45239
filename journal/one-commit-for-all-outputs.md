# One commit for all outputs
<!-- Data in and out: How a map and any number of other outputs are published together, with nothing to undo -->

## The problem

A map, its confidence and its trust map each have [a log](a-log-beside-the-output.md). They were committed in turn, the map last. Two mechanisms covered the gap between those commits: an *intent* let anybody commit the map of a killed writer, and an [undo](undoing-a-companion.md) took back a confidence whose map never came.
They bred seven bug pages, and the last, [X444](bugs/X444-an-undo-in-a-store-like-minio.md), had no fix: a store that ignores the conditions of deletions cannot take a first confidence back. The chain of intents allowed three outputs, and a series of dated maps needs dozens.

## The decision

The map's commit comes first, and names the claims of the other outputs, its *companions*. To commit and install those is part of the map's install, which anybody may repeat and which precedes the map's next commit. `crates/publish/src/group.rs` has the steps.
The files still appear in the old order, the map last. Only the decision has moved, from the first companion's log to the map's.

| Option | Verdict |
|---|---|
| **The map's commit decides, and each companion's commit follows in its own log** | Chosen |
| One log for all of a command's outputs | Two commands that share only a confidence would write it through two logs, with no order between them. `versions` and the owner of a file would have to find the right log first |
| Two phases, as in Percolator: lock each companion, then commit the map | It closes the gap that is left below. But whoever meets the lock of a killed writer must read the map's log, and write there to break the lock. That may be in another bucket or on another machine's disk, and the confidence would then be blocked for good |
| The same, where a lock is broken by withdrawing the other's claim | An earlier writer that wakes could then end a later one |
| The companions' contents in the map's record | It would grow with every chunk of every date, and whoever can write one folder could dictate files in another. So each lies in its own draft, as a *handover* |

Only the first was built. The page on the undo had turned it down, since "a companion can be refused too, and then the map would need the undo". That was a wrong guess. Everything that can refuse a companion is checked before the commit, by making its whole plan.
A foreign file that comes afterwards is set aside, as it is by the map's own install. A later writer who comes afterwards leaves just the files that it would have left a moment later.

## The cases that remain

| Between the map's commit and a companion's | What happens |
|---|---|
| A later writer commits at the companion | Its version stays. The map is installed, and its run fails with a message that says so |
| An earlier writer does | The companion is planned again, from its handover, and replaces that version |
| The companion's storage fails | Its writer and `versions` stop, and the old map stays. A later writer of the map goes on, since it may never have those rights, and the log notes that companions are due. `versions` then tries them again |
| One command's map is another's companion, and the other way round | Whoever commits a companion follows no further companions, so there is no circle |
| The map's parts are lost | No companion is committed |

We had overlooked that the map's install now waits for its companions, perhaps through an outage. Two older tests caught it: a user's job, which writes with the node's rights, set aside a stranger's file that had taken its free name meanwhile.
Such a job's install now begins with one more record, which says that the name is still free. If it is not, the map counts as lost, and its companions stay, with no old map beside them. A file that overwrites the user's own earlier map in that time is set aside, as it always was after a commit.

No storage changes two names at once, so a kill can still leave the new confidence beside the old map until somebody finishes the install. That is what is left of [Q39](bugs/Q39-a-map-and-its-confidence.md).

## The format

Records have format 4, so 0.5.0 refuses them: it would install a map without its companions. A record may also list features that its reader must know, as Delta Lake's do, and this release refuses any. So an index that is a tree, or pieces that versions share, can be added for the maps that use them, with no new format. A plan and a state take further fields with defaults.

Two fields of format 3 are still read or passed over: the rank of an undo, on which the order of old writers rests, and the name of a companion's map. An old intent is ignored, and goes with its draft. To finish it would have kept most of `intent.rs`, for a run that was killed in that moment and then neither mended nor repeated before an upgrade.

## Lines

`intent.rs` and `companion.rs` went, with 279 lines, and so did the undo's branches in the draft, the disk's installer, the job and the node. `group.rs` has 307. In all, 659 lines of Rust outside the tests were deleted and 732 added, of which about 140 on each side only moved into `draft/commit.rs`.
We had expected to save 500, and saved none. What we gained is one mechanism for two, and any number of outputs.

A run with a confidence writes one handover where it wrote one intent, and plans each output once, as before. Requests were not counted again.

## Evidence

`SEAMLINE_HISTORIES=4000 cargo test -p seamline-publish all_its_outputs -- --nocapture`

Two to five processes publish up to three of four outputs: the same ones, two maps with shared companions, or any in any order. They are commands, nodes that share a job, a canceller, a restorer and `versions`. They are frozen and killed before any call, single calls fail, old requests arrive again, and a user overwrites files.
Each output is held to all the checks of a single one. Besides, no companion is committed before its map, no map is in place before its companions unless a call has failed, and a run that was stopped shows nowhere.

| | Histories | Processes | Killed | Commits | Left for `versions` to finish |
|---|---:|---:|---:|---:|---:|
| In a store | 4,000 | 14,000 | 2,553 | 24,595 | 448 |
| On a disk | 4,000 | 14,000 | 4,200 | 24,273 | 790 |

They found no fault. To see that they can, we broke the code in three ways. An installer that skips the companions and a failed writer that discards them were both caught, in either storage. To claim the map first was not: that order only matters when two writers' claims interleave and a companion is left due as well.

The corpus has what 0.5.0 left of four failed runs, with two intents and two undos, and each is listed or updated.
