# What may be deleted, and why
<!-- Many bugs at once -->

Two rules hold for all of the code.

1. **Delete only what is proven to be ours, and proven to be unneeded or safe elsewhere.** An error, a silence or the time of day is no proof.
2. **Confirm or count only a copy that can be read now.**

This page lists every place that removes a file or a key, with the proof that it relies on. Add to it when you add such a place.

## A node's `files` folder

The folder is ours because its data folder has our format marker. A folder without one is refused if anything is in it (`node::disk::check_format`).

| What | Where, under `protocol` | The proof |
|---|---|---|
| A segment | `runtime/storage/sweep.rs` | It has been written or read whole in this life, and each of its values has been removed by a rule below, or is durable in a later segment. One that cannot be read is set aside, and stays |
| The end of a file whose sync has failed | `Disk::sync`, under `node` | This process has appended it, and [no sync has succeeded since](bugs/R56-a-second-sync-that-succeeds.md), so it has never counted |
| A damaged value | `Storage::damaged`, `Replica::open_result` | A read succeeded, and gave bytes that fail their checksum |
| Entries under a fold or a result | `LogCopy::insert` | The entry that replaces them is durable on this disk |
| A log or a result that the leader discards | `control/leader/keeping/logs.rs` | Every replica has reported all that is saved. For a job that has failed, all that is left, and if it is from before a recovery, its log goes [only from a node that leaves](bugs/R62-a-hole-on-a-full-disk.md). No log from before a recovery goes [beside an unread segment](bugs/R77-a-job-that-pauses-at-a-hole.md). The leader [knew the copy as it is now](bugs/R65-a-segment-that-returns-as-its-node-leaves.md). If the copy is complete itself, they [have just read theirs](bugs/R40-a-surplus-log-was-the-last.md) |
| A copy that the leader rejects | `Jobs::take_copy` | It contradicts the digest that etcd has committed |
| A surplus result | `control/leader/keeping/results.rs` | As many machines as there are replicas hold it, [have just read it](bugs/R32-a-surplus-copy-was-the-last.md), and no earlier order is still open |
| A result on a node that leaves | `Replica::release_rivals` | Etcd has committed [another submission](bugs/R37-the-results-of-a-rival.md) under its key. The node knows every job, and [none is to have the result](bugs/R42-R43-the-results-of-rivals.md) |
| A displaced job's result under its former id | `Replica::rename_results` | It is durable on this disk under the new id |
| An [orphan](bugs/R50-the-logs-of-a-displaced-job.md): after a recovery, the log of a rival or of a forgotten job | `log/replica/orphans.rs` | It is durable on this disk under the displaced job's id. Or the node knows every job, and none may need it |
| The logs of an archived job | `Replica::reconcile` | Etcd has committed the summary, which needs every result on all its replicas |
| The logs and results of an earlier run | the same | Etcd has committed that a later run has caught up, or that this one was given up |
| All of a forgotten job | the same, and `Mirror::apply` | Etcd has committed that it is forgotten. After a recovery, its id may also be on [another job's results](bugs/R45-R48-more-of-a-displaced-job.md), so for results the node must know every job, and none may need them (`Replica::release_forgotten`) |
| A result with too few rounds | `Replica::discard_short_results` | Etcd has committed later rounds of its job, or this disk has a result with more |
| A log without states | `Replica::discard_stateless_log` | Only in one process without `--state`, where such a log cannot restore its shard |
| Rescued reports | `control/leader/reports.rs` | The leader has read them back from etcd, or committed them |
| A ledger's rounds in the mirror | `Mirror::save` | The summary is durable on this disk. If the job has failed or was cancelled, [no segment is unread](bugs/R62-a-hole-on-a-full-disk.md) |
| Earlier users, and earlier checks of the mirror | `Mirror` | The later users are durable. An earlier check only ever makes the node wait for a leader |
| Parts of a ledger without its header | `Mirror::assemble` | Every segment has been read, and none has the header, and they [add nothing to a displaced job](bugs/R58-R59-records-apart-from-their-header.md). Or they have a header, and a rival submission has won, which asks for the same work or was submitted before a leader last checked this whole disk |
| Parts of the mirror in a segment that returns | `Mirror::assemble` | They [have been merged](bugs/R25-files-that-a-recovery-could-not-read.md), and their job is forgotten or its summary is durable |
| A decision's body | `runtime/decisions.rs` | The frontier has passed it. It can also be decided again |
| A blob that no job names | `Blobs::tick` | Nobody has put or renewed it for an hour of this node's waking time, and after that the present leader has said that this node knows every job. After a recovery, [no file that cannot be read](bugs/R49-the-upload-of-an-unreadable-job.md) may hold another |
| A blob's owner | `Blobs::save_owners` | The blob is gone |
| A blob that was handed over | `Blobs::flush` | At least a majority of its replicas, on other machines, have written it or read it [for this very request](bugs/R41-a-late-confirmation.md). It waits 20 s for [the rest](bugs/R80-an-upload-and-a-node-without-room.md) |
| A damaged blob | `Blobs::was_read` | A read succeeded, and gave bytes with another hash |
| A blob that is overwritten, or whose write failed | `Blobs::keep` | The node has the content in hand. The old file is missing, or has failed for 20 s on a disk that takes writes |
| Spills and the probe | `worker/tiles.rs`, `node/routing.rs` | They are of no use to another life of the node, and this one has dropped them |

## The cluster's store

Only the leader deletes there, in `control/leader/store/collector.rs`. A folder of no known job stays.

| What | The proof |
|---|---|
| A run's logs | Etcd has committed that its job is forgotten or archived, or that the run is replaced |
| A job's results | Etcd has committed that it is forgotten, and so are its twins |
| Pages and packs of a run that goes on | The index no longer needs them, and this leader has had a change confirmed since, so any later leader has yet to read the index |

## Etcd

| What | Where | The proof |
|---|---|---|
| A job's rounds | `control/leader/commit.rs` | The same transaction commits its summary |
| All keys of a job | the same | The same transaction commits that it is forgotten. Its owner or an operator asked for that, or its lifetime is over by [the cluster's own clock](bugs/R12-H7-the-time-of-day.md) |
| A member's data | `node::etcd::Folder::wipe_member` | [The rules for voters](the-cold-start.md): a running quorum of this identity has taken the node in as a new member |
| The data of a former identity | `clear_away`, in `node/src/etcd/mod.rs` | The present etcd has all that it held. What could not be read is [moved aside](bugs/A5-A6-A7-nobody-is-left-out.md), and stays |
| The torn end of a member's log | `Wal::commit_all` | It works on a copy, for a recovery |
| The files `create` and `founding` | `node::etcd::Folder` | The cluster's identity is durable |
| The file `handed-over` | `node::disk` | The node starts again |

## Commands and outputs

| What | Where | The proof |
|---|---|---|
| A node's folder | `cluster leave` | The node has [written that it has handed over](bugs/K3-leave-without-a-handover.md) all that it held |
| Hidden files beside OUT | `io::output::leftovers` | Their names are ours and say which output they are for, and they were listed before this writer was confirmed as the latest. A published folder that was only moved aside is put back first, and if it cannot be told whether there is one, nothing is removed |
| The old OUT | the same, and `raster::write` | The user named it, it is of the kind that is being written, and its successor is whole |
| An attempt's folder, marker and chunks | `raster::write` | Its name is ours. The published index or metadata has been read, and does not name it |
| A GeoTIFF's sidecars | `raster::write::cog` | They describe the file that is being replaced |
| Probes, and empty folders | `raster::write`, `seamline export` | This process made them, or the system removes the folder only if it is empty |
| Temporary folders | `python/seamline` | This process made them |
