# Checking series and resampling
<!-- Checking and measuring: Whether series, resampling, patches and gathered writes keep every promise -->

**The problem.** Series, resampling, updates of one chunk, gathered writes and a faster kernel all came at once. Somebody who wrote none of them read each change, tried it as a user against NumPy, GDAL and the earlier program, and recorded clusters under faults.
The list in `tools/promise_check/DOCUMENTED.md` gained promises 453 to 470. The record gained a client that labels series with clouds and rules, and a catalogue of two zones, both in place and uploaded.

## What was found

| Find | Way | Outcome |
|---|---|---|
| After a series was killed between its commit and its installs, `--hold` pinned to the superseded map. The pending install then replaced that map, and about 100 pixels broke `never_becomes`, with exit code 0 | A kill at each of 17 renames, followed by the next night's command. Seven of them showed it | Mended: the commit is finished first |
| One pixel whose probabilities were exactly 0 and 1 against a rule left the whole series `stalled`, with a score of -6.9e10 | Scores as a random forest gives them | Mended with a floor. Masks in logits that leave no history are refused with their place |
| The neighbouring tile's image was taken as the guide, with one column of overlap | A changed test had become laxer | Mended: half must overlap, and a test says so |
| Four jobs of low priority stood still for 34 to 41 s | The record, below | Probably mended |
| `--changed FILE` was refused under `--like`, and Albers without an EPSG code was refused | Trying the guide | Mended |
| The map of change shows changes where a held map has no label. Pins that are finer than the grid are lost, 92 of 100 at a third of the resolution | Trying the guide | Both are now stated in the manual |

The first was in no single mechanism. Each writer finishes the pending installs of its own outputs, and a held map is the first output of ours that a command reads by a name that it does not write.

## What found nothing

| Mechanism | Trial |
|---|---|
| Gathered and hedged writes | Four long jobs beside small ones, while 8% of the store's requests took effect or were answered up to 4 s late, and nodes were killed, wiped and frozen every few seconds |
| Updates of one chunk | Six random histories of 14 steps: updates, kills at a random write, edits before and during an update, and restores, killed or not |
| Resampling | About 25 grids against GDAL, where at most 0.2% of the labels differ. Updates after items were reordered, moved, removed and rescaled. Three instruction sets give the same bits |
| Access | About 25 requests that name a later date, a guide, pins, a held map, a grid, an href or an output outside the roots, or another user's |
| Sixteen bits, empty tiles | About 70 random jobs give the earlier program's labels, bounds and confidences, bit for bit |
| The kernel | About 200 random jobs, in which neither program's score exceeds the other's bound, and none fails to converge that did before |
| Paged tables | Ten GeoTIFFs in tiles or strips, of both byte orders, against NumPy |

## The records

The machine's load was 100 to 400 on 32 cores. The small workers have 128 MiB, so that shards leave memory.

| Program | Seed | Cluster | Seconds | Faults | Jobs | Breaches |
|---|---|---|---|---|---|---|
| Series, before it was merged | 150806 | 3 and 4 workers | 355 | 10 | 533 | None |
| Gathered writes, before they were merged | 68963 | 3 and 4 small workers, a store | 365 | 6 | 457 | **Four jobs stood still for over 30 s** |
| The program before all these changes | 68963 | The same | 277 | 5 | 455 | None |
| e80b8350 | 68963 | The same | 288 | 6 | 611 | None |
| 42e485bf | 930920 | The same | 603 | 8 | 208 | **One job stood still for 34 s, and gave no reason at the end** |
| 42e485bf | 587829 | 5 | 598 | 11 | 339 | **One job stood still for 41 s without a reason. One stream's first line took 1.09 s** |

The second and third programs had no series, so the check also counted their refusals of those. That is left out here.

**The standstill.** Two workers were cut off from the leader. Three jobs waited for a node with one thread, and one for the store. All had a low priority, so we first blamed the load. But the earlier program had no standstill under the same seed.
A node could then gather a long job's entries for 32 s divided by its threads, and now for 8 s at most. The same seed passes since. That is one run against one, and a seed does not fix the timing, so the cause is likely and not proven.

**The last two records** ran beside the whole suite, at a load of 400. No record shows a wrong bit or a loss, but these two broke promises of time. Their causes are not known, and they were not run again.
Under seed 930920 a job gave its reason after 24 s, and three seconds later was `running` again in the same round. Under seed 587829 a job of low priority stayed before its first round, while its progress rose from 0.9 to 1, which the check did not count as news.

## Tests that others changed

| Test | Judgement |
|---|---|
| A queued job is logged once | Stricter: it now also demands that the job is queued |
| Black ground that was annotated | As strict: 95% of the highest trust, which is now 0.75, where it was 90% of 1 |
| A guide must cover the grid | Laxer, since the product is. The refusal that still matters has a test again |
| Coarse scores and a smaller guide | It drops a refusal that the changelog says has gone, and demands the same map |
| Very many shards | It demanded a refusal, and now demands fewer shards, which mends the same bug. It trusts a measured 7.5 kB for each shard, and watches no node's memory |
| Tests of known bugs that lost their mark | Unchanged otherwise |

## What the check lacks

No record killed a detached series while it published, or had a Zarr that is large enough for an update of one chunk, or `polygons --cluster`. [They were added later](checking-0-6-0.md).
`versions --restore` brought back one date of a series, which could then break the rules with the others. [That is mended](correcting-a-series.md).
