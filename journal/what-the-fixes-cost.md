# What the fixes cost
<!-- Many bugs at once -->

Version 0.3.0 only fixes bugs, and a fix was kept even if it had a price. **Labeling the mosaic takes about a quarter to a third longer, a raster about three times as long, and a folder of floats nearly five times.**
More faults need the operator, the README's learned map is a little worse, and a cluster of 0.2.0 cannot be upgraded in place. Each bug's page has its smaller costs.

## Speed
0.2.0 (80336a2) and 23772af8 took turns on a quiet server with 32 cores (AMD EPYC). These are the seconds of the whole command: the median of three runs, and their range. Jobs at full size were not measured.

| Job | 0.2.0 | 23772af8 | New over old |
|---|---|---|---|
| 1. Labeling a folder of floats, on one thread | 0.97 (0.85 to 0.97) | 4.61 (4.46 to 5.08) | **4.8** |
| 2. Labeling the mosaic, on one thread | 5.69 (5.31 to 5.75) | 6.73 (6.55 to 7.40) | **1.18** |
| 3. Labeling a larger mosaic, on four local nodes | 5.97 (5.83 to 6.28) | 7.75 (7.43 to 8.18) | **1.30** |
| 4. Ten rounds of marginals, on those nodes | 8.76 (8.22 to 8.97) | 9.62 (9.40 to 9.79) | **1.10** |
| 5. 500 small rounds, on those nodes | 5.01 (4.82 to 5.19) | 5.38 (5.21 to 6.00) | **1.08** |
| 6. Twenty rounds of learning, on four threads | 12.12 (11.46 to 12.20) | 12.51 (12.05 to 13.19) | 1.03; the ranges overlap |
| 7. Labeling a GeoTIFF of logits, on one thread | 0.83 (0.67 to 0.83) | 2.64 (2.54 to 2.66) | **3.2** |

Four of the jobs were timed again in the same way at e2307ebf, after nearly all fixes. Jobs 2, 3, 4 and 6 took 6.83, 7.74, 10.20 and 12.97 s, against 5.41, 5.68, 8.14 and 11.65 s for 0.2.0 in that run.
That is 1.26, 1.36, 1.25 and 1.11 times as long. The ranges overlap for jobs 4 and 6.
At 4560498b, after the testers' bugs were fixed, jobs 2, 3 and 4 took 6.92, 7.11 and 10.08 s, against 5.43, 5.91 and 9.22 s. That is 1.28, 1.20 and 1.09 times as long, and the ranges overlap for job 4.

The fixes were not timed one by one, so these causes are only the likely ones. Floats are [read more often and solved in 32-bit words](bugs/M1-M2-rounding-a-float-grid.md), and [screened twice](bugs/M51-float-folders-that-stalled.md) (job 1, which took 2.6 s before the second of these). [The first guess at a seam sees further](bugs/J1-a-trace-along-the-seams.md),
which slows round 1, and jobs 1 to 3 end in that round. On a cluster [all work runs in a child process](bugs/J2-poison-in-every-tile.md), so the large states of job 4 cross a pipe twice in each round.
[An honest gap for rasters](bugs/M15-the-gap-of-a-raster.md) slows job 7. Its messages take twice the memory, which [a tighter count](bugs/M28-rasters-refused-for-memory.md) makes up for up to about 40 classes. With 180, a thread needs about 45 MiB more.
Not measured here: [a warm start](bugs/N30-a-smaller-correction.md) saves no time once the scenes have changed, planning to learn reads the annotated pixels once more, [graphs with hard constraints](bugs/M7-M11-hard-constraints-across-districts.md) have slower rounds,
and [under 512 MiB](bugs/K12-what-one-process-needs.md) the solver may be up to a quarter slower.
Marginals with [large robust regions](bugs/M16-M33-exact-robust-regions.md) take up to a seventh longer on `regions:`, and far longer if the regions have high caps.
Marginals of a grid with fractions and strong edges [read their input twice, and need more memory](bugs/M35-rounding-in-a-flat-area.md).

To repeat it, run `make all` at each commit, put its `target/release` on the path, and run this in an empty folder. It needs NumPy and rasterio. We ran the jobs in the order 2, 6, 1, 7, 3, 5, 4.

```sh
mkdir hard float && python3 - <<'END'
import numpy as np, rasterio
r, n = np.random.default_rng(1), 2048
def save(folder, dtype, **arrays):
    for name, values in arrays.items(): np.save(f"{folder}/{name}.npy", values.astype(dtype))
save("hard", "i2", scores=r.integers(0, 100, (128, 128, 4)), right=r.integers(0, 4, (128, 127)),
     down=r.integers(0, 4, (127, 128)), penalty=r.integers(0, 60, (4, 4)) + 60 * np.eye(4))
truth = r.integers(0, 16, (n // 32, n // 32)).repeat(32, 0).repeat(32, 1)
scores = r.normal(size=(n, n, 16)) + 2 * np.eye(16)[truth]
save("float", "f4", scores=scores, right=np.ones((n, n - 1)), down=np.ones((n - 1, n)))
with rasterio.open("logits.tif", "w", width=n, height=n, count=16, dtype="float32", tiled=True) as file:
    file.write(scores.transpose(2, 0, 1).astype("f4"))
END
time seamline label float --threads 1 -o 1.npy --json
time seamline label mosaic:4096x4096,seed=1 --threads 1 -o 2.npy --json
seamline cluster up c --nodes 4 --threads 1 --memory 2GiB && sleep 3
time seamline label mosaic:8192x8192,seed=1 --cluster c -o 3.npy --json
time seamline marginals mosaic:384x384,seed=1 --tile 96 --temperature 20 --tolerance 0 --max-rounds 10 --cluster c -o 4.npy --json
time seamline label hard --tile 32 --tolerance 0 --patience 500 --max-rounds 500 --cluster c -o 5.npy --json
seamline cluster down c
time seamline learn scenes:4x256x256,labels=32 --labels 32 --tolerance 0 --max-rounds 20 --threads 4 -o 6.json --json
time seamline label logits.tif --scores logits --smoothing 1 --threads 1 -o 7.tif --json
```

## Availability
- Without a leader, `watch` and `Client.job` [need a whole id](bugs/K67-a-name-in-a-list-that-is-behind.md). Refused now are [mosaics](bugs/F87-bands-in-another-order.md), [scenes and images for weights](bugs/N68-weights-and-the-order-of-bands.md) whose named bands are in different orders, and [scenes in two layouts](bugs/N66-a-scene-with-a-scene-in-it.md). An xarray's plain `transform` attribute [is ignored](bugs/N69-attributes-that-were-believed.md). A VRT's description has [one more kind of nodata](bugs/F102-a-vrts-least-float64.md).
- **A second `cluster recover` lists older cancelled and failed jobs as uncertain** ([A31](bugs/A31-a-stopped-job-that-had-been-further.md)).
- **If the sides of a recovery had different jobs under one key, the clients of both have to ask again by a new id** ([A19](bugs/A19-two-sides-of-a-recovery.md)). Before, those of one could go on. While one of the jobs lives, that id is refused [even if the other is forgotten](bugs/A38-A40-an-id-that-two-jobs-have-had.md). Large data of etcd that is damaged [is tried twice](bugs/A41-a-salvage-that-is-cut-off.md) in a recovery. A stopped job can take the disk of two results for a while after a merge ([A32](bugs/A32-a-longer-ledger-without-its-outputs.md)), or that of two logs if it was not archived yet ([A42](bugs/A42-a-stopped-job-that-is-not-archived.md)). For that, a ledger on disk and on the wire also says with how many rounds its job ended.
- **A recovery leaves out rounds that only an old log has, if any survivor knows that the job was stopped before them** ([A52](bugs/A52-a-round-that-only-the-last-log-has.md), [A53](bugs/A53-a-cancel-in-another-mirror.md)). They can have been confirmed only by an etcd that had gone back in time.
  It can take one more exchange of messages. A different job that was logged under the same key, and never committed, [can get a confirmed job's id refused](bugs/A58-other-work-in-a-log.md).
- **Lifetimes start again after a recovery or a merge** ([A24](bugs/A24-lifetimes-after-a-merge.md)), and after a cold start each voter lists the keys of all the others once ([A25](bugs/A25-a-voter-that-lost-a-key.md)).
- **A power cut that also takes a voter or its disk now needs `cluster recover`** ([A3, A4](bugs/A3-A4-every-voters-log.md)). Before, four voters of five would do, and could lose a confirmed job. That pause is [H36](bugs/H36-a-pause-with-every-machine-back.md).
- A node that leaves [waits for every copy of its uploads](bugs/R80-an-upload-and-a-node-without-room.md). After a rise of `--replicas`, running jobs [need more disk than they were admitted with](bugs/R81-another-number-of-replicas.md). A job whose whole Zarr is deleted [pauses, and no longer fails](bugs/H108-a-zarr-out-of-sight.md).
- A restarted node [gives no status](bugs/A17-an-old-disk-answers.md) until it has caught up, and a lone voter [waits for other machines](bugs/A1-A2-a-lone-voters-disk.md). A node of three machines [does not leave](bugs/R22-two-drains-at-once.md) on `SIGUSR1` until a fourth has joined.
- Less is admitted. [Records of jobs have a budget](bugs/K2-A16-R21-S3-one-budget-for-records.md), [one user's uploads](bugs/K16-K17-two-limits-as-promised.md) have half the room that they had, and [local nodes share their disk](bugs/K8-one-disk-for-many-nodes.md).
  For the worst data, a graph of 100,000 regions [reserves 884 MiB in place of 332](bugs/M3-forgotten-messages.md). One process [needs about 55 MiB](bugs/K12-what-one-process-needs.md).
- A node that is [too small for the records](bugs/K19-a-node-too-small-for-the-records.md) ends. On small nodes, a stream of large descriptions [waits for etcd's log](bugs/K18-etcds-own-log.md). A job's [weights count](bugs/K28-the-weights-of-an-open-job.md) against memory. A node that can only just hold the records [pauses all jobs](bugs/K26-rounds-that-ended-a-small-node.md).
- A detached job [replaces only a file that the cluster published for the same user](bugs/S15-any-job-replaced-any-file.md), unless it is an operator's. It [loses its output](bugs/F26-a-detached-job-and-a-later-command.md) to any command that writes there after its submission,
  or that [has begun a raster there](bugs/F30-a-detached-job-and-a-running-command.md), even if that command was killed. Its `.tif` in a store is [read back once](bugs/S26-a-commit-without-its-record.md).
- Slowness can cause repeated work: [a read of over 15 s](bugs/H5-input-or-output-that-hangs.md), [a disk operation of over 20 s](bugs/H2-a-disk-that-hangs.md), or [most machines being away for 20 to 60 s](bugs/H8-a-minute-for-lost-copies.md).
- An output that is silent for over 45 s, or for 8 s if its storage hangs for the leader alone, [moves the lead to another node](bugs/H13-an-output-that-hangs-for-the-leader.md), which starts all outputs again. A poison tile [is tried on three machines](bugs/H28-two-sick-machines.md).
- While reads take over a second, a node [can have more tasks than `--threads`](bugs/H43-a-worker-that-keeps-its-work.md). While one output hangs on a node, [slow pieces of others pass through the publisher](bugs/H40-pieces-for-a-node-that-hangs.md).
- While the leader takes over 0.5 s, [more streams begin with `waiting`](bugs/H60-a-late-line-from-a-new-leader.md). While an input gives errors, [`fetch` replaces no file](bugs/H61-a-link-that-gave-errors.md). A painter's read that hangs [is kept for 200 s](bugs/H63-a-confidence-of-slow-input.md).
- While no node can resolve an input's names, a detached job that would replace a file [is put off with 503](bugs/H78-one-node-refused-for-all.md), and not refused at once.
- While a finished job's input hangs, [its output comes 5 s later, and `fetch` replaces no file](bugs/H67-an-output-that-waited-for-its-input.md).
- After a change of leader, an output [shows a reason sooner](bugs/H62-a-reason-that-began-again.md), and [is handed on later](bugs/H64-a-slow-step-and-endless-handovers.md). A submission with a very slow read [can need a third try](bugs/H66-a-check-that-came-back.md).
- After a disk has hung, a file of its logs [counts again about a second later](bugs/R55-a-hung-read-brought-back-unsynced-entries.md). On a full disk, [a spare's logs wait for room](bugs/A54-a-copy-that-did-not-ask-for-room.md).
- An operator's `forget` [asks the leader twice](bugs/H70-H71-forgetting-twice.md), as a user's always did. A node that is cut off [puts any `forget` off with 503](bugs/H76-a-repeated-forget-after-a-cut.md).
- More jobs are shown as `paused` while they compute: [after an outage of over 24 s](bugs/H77-a-new-leader-counts-afresh.md), [while a rewound job catches up](bugs/H87-a-rewound-job-gives-no-reason.md), and [while a dead leader's tiles are made again](bugs/H94-H95-tiles-across-a-change-of-leader.md).
- A far client [takes up to 15 s to leave a node that fails](bugs/H85-a-client-that-is-far-away.md), in place of 3.
- A job that has waited 16 s for disk [stays paused for 12 s more](bugs/A62-a-pause-for-disk-that-outlasts-a-partition.md) while its surplus copies are dropped, even if room is made meanwhile.
- A job is also shown as `paused` [while any lost tiles take over 24 s to make again](bugs/H98-tiles-that-put-off-a-reason.md). On a busy node, [more streams begin with `waiting`](bugs/H99-a-first-line-behind-a-backlog.md).
- A node whose limits are used up [hangs up on slow clients, and on a user's second slow check](bugs/S48-two-users-held-up-the-others.md), to serve a user who has nothing. That user may first [wait up to 8 s for younger requests to end](bugs/S56-quick-users-starved-a-slow-one.md). Large requests with long checks [may finish only one at a time](bugs/S57-long-checks-cut-each-other-off.md). A burst of dry runs or lists of jobs [takes more commits](bugs/S49-dry-runs-through-many-nodes.md).
- More requests take turns: [dry runs](bugs/S44-dry-runs-that-deposed-the-leader.md), [renewals of uploads](bugs/S45-renewals-that-kept-everybody-out.md), [reads of large blobs](bugs/K41-many-blobs-read-at-once.md) and [submissions of a few kilobytes](bugs/K43-json-that-grew-when-it-was-parsed.md). A dry run or a submission can get 503 for that, and the program asks again.
  On a busy node, a long check [may have to begin again, once](bugs/S41-long-checks-kept-quick-ones-out.md), and an input that is too large [is refused only later](bugs/F67-a-busy-node-refused-a-nightly-job.md).
- A user's job does not replace a `.zarr` or a `.vrt` that [has lost a part, even by accident](bugs/F66-a-part-deleted-or-moved-there.md). To tell, it [lists all the parts](bugs/F65-a-map-corrected-by-hand.md), and opens them after a `chmod` or a backup by hard links.
- In a cluster that has been recovered, a node without room for a spare's copy [does not catch up with that job's folded log](bugs/A59-a-folded-log-before-the-spare.md). A rival's records without a header [keep their room](bugs/R58-R59-records-apart-from-their-header.md) while any file of the logs is unreadable. A new leader there [computes a hash for each forgotten job](bugs/A61-a-late-mark-in-a-page.md).
- After a recovery a node [answers only once the leader has checked it](bugs/H42-a-job-denied-during-a-merge.md).
- `cluster leave` is [refused once](bugs/R33-a-volume-that-is-away.md) for a node that has lost a file of its logs, and a node that leaves [waits until the other copies have been read](bugs/R32-a-surplus-copy-was-the-last.md), [logs too](bugs/R40-a-surplus-log-was-the-last.md).
- Some input is now refused, such as [rare VRTs](bugs/F5-F22-what-a-vrt-says.md), [very low temperatures](bugs/M5-a-rasters-temperature.md) and [large text outputs](bugs/S11-text-outputs.md). A network that is random [cannot be resumed](bugs/N7-N25-another-networks-output.md).
- A graph with forbidden entries [gets no marginals unless a labeling is found](bugs/M17-a-hard-graph-in-parts.md), and one thread reads all of it to find one, [about eight times](bugs/M39-dead-ends-in-two-dimensions.md) after a dead end.
- If that search gives up, a small graph [is also labeled](bugs/M54-a-code-without-marginals.md), in up to 128 MiB. A folder of floats [is screened twice](bugs/M51-float-folders-that-stalled.md). A graph with huge entries [is read up to three times](bugs/M57-a-labeling-beside-a-huge-number.md) for a labeling too.
- A folder of scenes with [a link that cannot be followed](bugs/H50-a-scene-out-of-sight.md) is refused, even if that was no scene.
- An xarray whose values [could be either stored or scaled ones](bugs/N34-values-that-look-stored.md) is refused unless its file can decide. A network that keeps timers or statistics [resumes only after all stored windows are made again](bugs/N31-what-a-network-refers-to.md).
- [A legend for weights that have none](bugs/N46-a-legend-for-weights-without-one.md) can be refused. So are [settings with over 10,000 values](bugs/K43-json-that-grew-when-it-was-parsed.md), and [the user names `.` and `..`](bugs/S42-a-user-who-could-not-be-revoked.md).
- With `--weights`, a graph with huge entries [is read several more times](bugs/M62-huge-entries-under-weights.md). If they cannot be kept and the answer rests on them, [it is refused or ends as `no_labeling`](bugs/M65-masks-under-learned-strengths.md). With many millions of variables, masks in regions must be `-inf`.
- Weighted marginals of a graph with forbidden entries [read it once more](bugs/M66-a-mask-beside-a-forbidden-pair.md) at submission. If its sums are too large, the job now ends as `no_labeling` after a round or more, where it used to be refused at once.
- An array with [two values for no data](bugs/N36-every-value-for-no-data.md) is refused, and `predict` [reads the files of weights](bugs/N39-weights-beside-a-model.md) that a network names.
- An xarray whose bands have two possible orders [must be stacked or reordered by the caller](bugs/N73-N74-two-orders-of-the-bands.md). `cluster recover` [waits 16 s for a frozen member of your own etcd](bugs/A109-a-stale-copy-taken-for-sound.md).
- With your own etcd, `cluster recover` [first reads all the cluster's keys from every member](bugs/A88-A89-damage-in-your-own-etcd.md). A job whose input is gone for good [waits to publish its confidence](bugs/H113-a-confidence-in-an-upgrade.md) until it is cancelled.
- To label a graph with forbidden entries and huge sums [takes scores of 128 bits](bugs/M73-a-large-hard-graph-stalls.md).
- Your own etcd [has one more key](bugs/A95-two-clusters-in-your-own-etcd.md). After new credentials, a node with an empty disk waits until a node that has them leads, and if every disk is gone, until that key is deleted.
- A surplus copy that has just changed [goes a heartbeat later](bugs/R65-a-segment-that-returns-as-its-node-leaves.md). A node with a file that has been unreadable ever since a recovery [keeps its surplus logs of all older jobs](bugs/R77-a-job-that-pauses-at-a-hole.md), and holds up the archiving of cancelled ones.
- After a recovery, a failed job's rounds [keep their room for longer](bugs/R62-a-hole-on-a-full-disk.md), and a merge that undoes an archiving [reads each of that job's results once](bugs/A70-a-latecomer-that-never-leaves.md).
- In Python, a call with arrays and a `key=` or a `state=` [reads them once more, and may wait a minute for another with the same key](bugs/N56-repeating-a-call-with-arrays.md). Named variables from a Zarr store [need a legend, or must be stacked](bugs/N55-the-order-of-a-dataset.md). A deletion or a conditional write that hangs [is tried for three minutes](bugs/N57-a-write-without-an-answer.md).

## Accuracy
- **The learned map of the README's test scenes is worse** ([N4, N19](bugs/N4-N19-training-keeps-its-regularisation.md)). Accuracy fell from 0.836 to 0.831, mean IoU from 0.698 to 0.689, and boundary F from 0.605 to 0.564,
  so `benches/learning_maps.py network` now misses two of its bars (roads, and the gain over a model without edges) and two of its aims. In return, longer training no longer spoils the weights.
  Measured again after the last change to the rounding, those three figures are the same. That was the third scoring of the test scenes since the method was chosen on them, and nothing was tuned on it.
- A raster, or a map from learned weights, [cannot reach a tolerance below about 0.02%](bugs/M27-rounding-took-the-whole-tolerance.md), and ends as `stalled` if its scores differ by less than about a thousandth of its smoothing.
- Under a learned table with cheap borders, [rounding takes more of the gap at the other borders](bugs/M29-cheap-borders-of-a-learned-table.md).
- A folder of floats [cannot reach a tolerance below about 0.03%](bugs/M1-M2-rounding-a-float-grid.md), since its gap now counts the rounding. A graph whose fractions were rounded [seldom reaches a gap of 0](bugs/M34-rounding-at-any-unit.md). Under weights [its bound is slightly higher](bugs/M63-the-gap-of-a-weighted-graph.md).

## Formats and protocols
- **The wire format went from 4 to 5, and the disk format from 3 to 4.** Nodes of 0.2.0 cannot join, and their data folders are refused and left untouched. Fetch what matters, and create a new cluster.
  Among the changes are [the frames on disk](bugs/R20-forged-records.md), [a checksum on each value in etcd](bugs/A8-a-flipped-bit-in-etcd.md), [the users and the cluster's identity](bugs/A5-A6-A7-nobody-is-left-out.md), [the Raft term that it names](bugs/A29-a-round-that-was-never-committed.md), and [where each job was stopped](bugs/A53-a-cancel-in-another-mirror.md).
- **Answers differ from those of 0.2.0**, for labels on grids and for all weights learned on images. [The changelog](../CHANGELOG.md) lists the rest. `predict` [does not resume](bugs/F1-F2-a-zarr-that-changes.md) what 0.2.0 began from a Zarr.
- Nodes [write down whose each upload is](bugs/K27-a-sixteenth-for-each-restart.md), and a packet [says whether fragments are to come](bugs/R44-memory-without-a-job.md). After a recovery, `forget` [frees disk a moment later](bugs/R45-R48-more-of-a-displaced-job.md), [that of logs too](bugs/R50-the-logs-of-a-displaced-job.md). A node that [has been unable to read a file ever since](bugs/R49-the-upload-of-an-unreadable-job.md) frees no uploads.
- An offer of an upload to another node [names its length, and can be declined](bugs/R80-an-upload-and-a-node-without-room.md).
- Publishing to an object store [needs the rights to list, delete and abort](bugs/F8-F9-F10-F11-F13-late-requests.md), and about fifteen more requests for a `.tif`. Nodes with their own copies of a Zarr [need the same times on its files](bugs/F1-F2-a-zarr-that-changes.md).
- In Google's store, and in S3 servers without conditional copies, [a Zarr's chunks pass through the publisher](bugs/F27-stores-without-conditional-copies.md). There and in Azure, a map [with a `.ovr` or a `.msk`](bugs/F36-F37-late-deletions-of-sidecars.md) is not replaced.
- The folder of a plain output [gets an extended attribute](bugs/F46-F48-F49-order-without-the-clock.md). Of two writers that begin in a store within one second, the later [waits a second](bugs/F45-a-marker-in-the-same-second.md).
- Without such attributes, a plain output's time of modification [is always when its writer began](bugs/F46-F48-F49-order-without-the-clock.md). A job's `.tif` in S3 [is completed on a condition](bugs/S32-S33-after-the-last-look.md). A few rare rasters that were misread [are refused](bugs/F56-F57-F58-more-dialects.md), and so is an output `.zarr` [that its user may not write to](bugs/F59-a-protected-zarr.md).
- To replace a `.zarr` or a job's file on a disk takes [two more syncs](bugs/S38-a-file-under-a-hidden-name.md), and for a `.zarr` [a look at every chunk](bugs/S39-S40-a-zarr-under-a-hidden-name.md). Each piece of a `.vrt` [ends in a checksum of 8 bytes](bugs/F65-a-map-corrected-by-hand.md). An input whose links lead to one folder in thousands of ways [is refused](bugs/F61-F62-F63-mounts-sidecars-and-links.md).
- A job [reads the `.tif` or `.npy` that it replaces on a disk, and the new one, to their ends](bugs/F69-edits-that-look-like-our-own-work.md), and so the parts of a `.zarr` or a `.vrt` after a backup or a `chmod`. Chunks, a Zarr's metadata and the index of a `.vrt` carry checksums, so maps from earlier commits of 0.3.0 must be removed once. A job's `.tif` in Google's store [is uploaded beside its name and then copied](bugs/S32-S33-after-the-last-look.md). A command [puts its marker before it opens its model](bugs/F78-a-command-that-waited-before-its-claim.md), so one that is refused has had a marker for a moment. An output [waits for memory that others hold](bugs/F79-a-busy-node-gave-up-an-output.md).
- A writer that gives up on a `.zarr` without an index in a store [reads the start of each file before it deletes any](bugs/F93-a-refused-command-deleted-a-zarr.md), and may leave chunks for the next writer to remove. Python's `job.result(OUT)` [is a writer of OUT for as long as it waits](bugs/F94-F95-more-waits-before-the-claim.md), and `Client.job()` makes one more request. A submission [fails if a command publishes at its OUT meanwhile](bugs/F96-a-submission-that-waited.md), even an earlier one. A certificate's folder [must exist from the start](bugs/F105-a-certificate-in-a-late-folder.md).
- In a store, a command [gives way to any writer that comes while it opens its model](bugs/F78-a-command-that-waited-before-its-claim.md), even an earlier one.
- `user revoke` [makes one more request](bugs/S55-a-late-revocation.md), to a new route.
- A leaving voter [stays for as long as nobody can take its vote](bugs/A87-a-voter-that-left-with-its-vote.md). `cluster up` has [one more flag](bugs/S51-a-root-that-could-not-be-withdrawn.md).
- `drain` [waits for the node's own word](bugs/K61-drain-took-silence-for-a-handover.md), through a new parameter, and fails if that is lost. An operator [cancels or forgets another user's job only by its id](bugs/K62-a-repeated-forget.md). A node [looks at its folder around each operation](bugs/K60-a-folder-that-was-replaced.md), and stops if another has taken its place.
- A job [reads the `.tif` or `.npy` that it replaces on a disk, and the new one, to their ends](bugs/F69-edits-that-look-like-our-own-work.md), and so the parts of a `.zarr` or a `.vrt` after a backup or a `chmod`. Chunks, a Zarr's metadata and the index of a `.vrt` carry checksums, so maps from earlier commits of 0.3.0 must be removed once. A job's `.tif` in Google's store [is uploaded beside its name and then copied](bugs/S32-S33-after-the-last-look.md). An output [waits for memory that others hold](bugs/F79-a-busy-node-gave-up-an-output.md).
- The HTTP API has [a new route for renewing uploads](bugs/R15-a-slow-upload.md) and [two new events](bugs/H6-a-silent-stream.md). A client that insists on HTTP/2 [needs a connection for each request](bugs/S7-a-strangers-streams.md).
- Archiving [waits for a shard's own replicas](bugs/R52-archived-on-discarded-results.md), even if other nodes have its result, and [until they have heard of their slots](bugs/R57-a-new-replica-with-an-old-order.md). A failed job [keeps its logs](bugs/R60-R61-a-job-that-fails-at-a-hole.md) beside a file that has been unreadable ever since a recovery. A read of a log that fails in part [is tried again](bugs/R53-a-log-on-a-flaky-disk.md).
