# What the fixes of 0.5.0 cost
<!-- Checking and measuring: What the fixes of 0.5.0 cost in speed, availability and formats -->

**Three runs showed no change in the main job's time beyond the spread between runs.** Its median fell by 4% in one process and rose by 5% on three nodes, where the worst pair was 9% slower.
The larger costs lie elsewhere: a nearly blank raster can take far longer, more faults wait for the operator, and a cluster must be upgraded as a whole.

## The main job

The job labels [the watershed](../docs/performance.md), a network's probabilities for 180 classes, at 16384 x 16384 pixels, of which 164 million have data.
Commit `781373ca` is before the fixes, and `071f8b42` after them. Each ran three times, by turns, without a warm-up. Each run labeled in one process with six threads, and then on a new local cluster of three nodes with two threads each.
The machine was a sandbox with 32 cores of an AMD EPYC and 128 GiB, with Rust 1.95.0 and etcd 3.4.23. It ran nothing else, but its host was shared.

| Seconds, in the order of the runs, with the median in bold | Before | After | Ratio of the medians | In the worst pair |
|---|---|---|---|---|
| One process, wall time | **13.48**, 12.65, 14.00 | **13.00**, 12.98, 13.91 | 0.96 | 1.03 |
| One process, CPU time | **77.8**, 73.4, 80.9 | **75.1**, 74.9, 80.4 | 0.96 | 1.02 |
| Three nodes, wall time | 14.85, **15.31**, 16.38 | 14.62, 16.66, **16.14** | 1.05 | 1.09 |
| CPU time of both jobs, with the cluster's start and stop | **175.9**, 169.9, 185.7 | 168.6, **184.0**, 186.2 | 1.05 | 1.08 |

Each later median lies within the range of the earlier runs. But runs of one commit differ by up to 14%, so a cost of several percent could hide there.

All twelve jobs converged in round 6, with the same score and bound, and a gap of 0.080%. The digest began with `b284024eb4b1` in all six before the fixes, and with `83ddf23ce56b` in all six after them.
Another digest is expected, since it [now covers the pixels without data](bugs/L9-one-digest-for-two-answers.md). The maps were not compared pixel by pixel.

The same trial of `781373ca` against the later `6195cb91` kept only the time of each whole run, with both jobs. It took 31.3, 32.4 and **32.2** s before, and 32.0, **32.0** and 33.7 s after, so the worst pair was 5% slower. The CPU time was 175, 178 and **176** s before, and **179**, 176 and 187 s after. The digests were as above.

These are the steps, with new folders `trial` and `out` for each run. The wall times are those of the two `label` commands. `SEAMLINE_TEST_DATA` must name the folder of test data.

    cargo build --release --locked -p seamline-cli
    python tools/watershed.py ws --size 16384x16384 --classes 180 --seed 239203
    model=$(jq -r '.arguments[]' ws/about.json)
    time seamline label $model --threads 6 --json -o out/alone.zarr
    seamline cluster up trial --nodes 3 --threads 2 --memory 8GiB --allow-read $PWD/ws --allow-write $PWD/out
    time seamline label $model --cluster trial --json -o $PWD/out/cluster.zarr
    seamline cluster down trial

## The costs that the fixes state

These are the larger costs in [the bugs' pages](bugs/README.md) and the release's notes. The runs above had no fault, object store, upload or update, so they say nothing of those.
"Not measured" means that the stated cost comes with no measurement.

| Kind | Cost | Measurement |
|---|---|---|
| Speed | A nearly blank raster that stores its blank blocks is [read up to a few times over](bugs/L1-an-empty-sample.md) by one thread before its job | 27 s with tiles and 94 s with strips, against 0.5 s, for one small site in 50,000 pixels a side. Taken on a busy machine, and not repeated here |
| Speed | With a store, a submission [waits until its upload is copied there](bugs/K2-R1-an-upload-confirmed-before-it-was-stored.md). After about a minute, the command must be repeated under its key | Not measured |
| Speed | An update of a `.vrt`, or of a Zarr on a disk, [copies all its pieces or chunks](bugs/V2-an-edit-through-a-link.md), and the two versions take the room of two | Not measured |
| Speed | The first update of an older map of byte scores [solves every tile again](bugs/V8-bytes-with-a-new-scale.md) | Not measured |
| Speed | A file [on tmpfs](bugs/D1-an-edit-through-a-memory-map.md), or on [a server that names no version](bugs/D2-a-server-that-names-no-version.md), is read whole at each opening. From such a server, a Zarr or a file of over 1 GiB is refused | Not measured |
| Speed | A replaced Zarr in a store has [twice the objects](bugs/P4-an-open-reader-got-nodata.md), and takes one more request for each chunk | Not measured |
| Format | An output's log has format 3, and [an expired version is looked at again](when-a-version-expires.md) before it is deleted. A killed writer's version takes room for two runs | Not measured |
| Format | A Zarr on a disk [has twice the files](replacing-a-zarr.md) once its classes or its grid have changed. A store that ignores conditions takes a Zarr's name [only once](bugs/Z6-late-put-gives-old-class-names.md) | Not measured |
| Speed | A cluster keeps [ballast in its store](bugs/K8-R3-a-full-store-cannot-be-freed.md), and its leader [reads the backup in turns](bugs/damage-to-the-backup-lasted.md) | 2 MiB and the backup's size; at most 32 KiB a second |
| Speed | An upload with `--previous` is [up to twice as large](bugs/L211-confidence-under-an-earlier-map.md). Under weights or the filter, logits are [copied once more](bugs/L206-weights-give-a-class-that-is-ruled-out.md), and an update [reads further](bugs/L215-the-filter-reaches-beyond-an-update.md). Each scene is [sampled once more](bugs/L224-scenes-in-mixed-units.md) | Not measured |
| Speed | A stuck tile with many labels [takes longer for each round](bugs/L14-a-row-that-stalled.md) | Not measured |
| Availability | A recovery waits for the operator if [a survivor's disk cannot be read](bugs/Q21-a-survivor-that-could-not-be-read.md) or [the backup is damaged](bugs/K11-a-recovery-passed-over-a-damaged-backup.md). Restoring etcd key by key [always needs a recovery](bugs/O11-a-leader-in-the-middle-of-a-restore.md) | Not measured |
| Availability | An automatic recovery [waits for a damaged backup](bugs/an-automatic-recovery-passed-over-a-damaged-backup.md), and [does not begin without the arbiter](bugs/Z22-automatic-recovery-binds-another-store.md) | Not measured |
| Availability | After a recovery that may have lost a revocation, [all tokens wait for the operator](bugs/a-recovery-brought-back-a-revoked-user.md) | Not measured |
| Availability | Without a store, a machine from an abandoned recovery [can suspend all tokens](bugs/O404-a-returning-machine-halted-a-cluster.md), and only `user confirm` ends that | Not measured |
| Availability | A fetch [waits for a holder that may return](bugs/W9-lost-or-only-out-of-reach.md), and a store of `predict` [cannot be opened during an update](bugs/I403-a-stopped-update-of-predict.md) | Not measured |
| Speed | An edit of a network's function costs `predict` [one full comparison](bugs/Q42-another-network-under-one-version.md). Wide or scaled logits take [one more pass](bugs/W15-logits-near-a-billion.md) | Not measured |
| Availability | A cluster whose store was emptied [has no leader](bugs/K13-a-leader-with-another-store.md) until its operator acts | Not measured |
| Availability | A node without a leader [shows jobs only to the first operator](bugs/Q33-a-revoked-token-on-a-node-apart.md) | Not measured |
| Availability | Without a leader, [a shared job cannot be seen](bugs/C8-a-share-that-a-node-has-not-seen-end.md). A node that is far behind [serves no stream or fetch](bugs/C1-a-status-before-catching-up.md) | Not measured |
| Availability | A node [does not start](bugs/D5-an-error-passed-for-an-empty-disk.md) while it cannot read its identity or its list of etcd's members | Not measured |
| Availability | A job pauses, where it failed, if [its object is deleted](bugs/D8-one-404.md) or [no node has the memory to open it](bugs/D3-one-nodes-trouble-ended-a-job.md) | Not measured |
| Availability | A Zarr in a store [cannot be opened](bugs/P7-labels-under-other-names.md) during three steps of its replacement, or after a kill until that is finished | Not measured |
| Availability | A store that ignores the conditions of both copies and multipart uploads [replaces nothing](bugs/Q38-a-file-that-takes-the-name.md), and takes no detached job and no file of over 1 GiB | Does not apply |
| Availability | A published update [cannot be repeated with `--certificate`](bugs/X242-a-repeat-without-its-certificate.md) under its key or state folder | Does not apply |
| Formats | The [disk format](bugs/a-format-that-changed-under-its-number.md) goes from 5 to 7. Old data still opens, but an earlier release refuses a folder that this one has opened | Does not apply |
| Formats | The log beside an output [has format 2](bugs/P2-a-restored-correction.md), which earlier releases cannot read, so all its writers must be upgraded together | Does not apply |
| Formats | The leader's key has [a digest of all records](bugs/O12-single-keys-of-etcd.md), and a job's state says whether [its results have moved to the store](bugs/K3-earlier-jobs-and-an-added-store.md) | About 100 bytes of the leader's memory for each key, by estimate |
| Formats | The arbiter, the store's record of what was confirmed, has [a new format with a checksum](bugs/K12-an-arbiter-without-a-checksum.md), at one hash for each write. The old one still opens | Not measured |
| Formats | New results with holes, and all new weights, have [other digests](bugs/L9-one-digest-for-two-answers.md). Some answers change too, as with [a sparse guide](bugs/L1-an-empty-sample.md), [gaps in a guide](bugs/L2-gaps-in-a-guide.md) or [filtered marginals of bytes](bugs/L4-filtered-beliefs-of-bytes.md) | Does not apply |
| Protocols | The wire format goes from 6 to 8, so a cluster is [upgraded as a whole](bugs/a-format-that-changed-under-its-number.md), with every node stopped | The downtime was not measured |
| Protocols | Every HTTP route [refuses unknown keys in its query](bugs/U12-a-query-that-was-ignored.md), and ending or sharing a job by its id [needs eight digits](bugs/G4-a-name-taken-for-the-start-of-an-id.md) instead of four | Does not apply |

[One account of room](one-account-of-room.md#the-costs) admits a job only to 27/32 of `--disk`, and moves copies to emptier disks.
