# Leads that are left
<!-- Checking and measuring: Where the next tester should look -->

Testers and fixers noted these while they worked on 0.5.0. They come from reading, or from a single run. None has a test.

## Outputs and updates

- A restore puts `.msk` in place after the map, so a kill leaves the map without it until `versions` runs. The other order would show the old map with that mask, and no storage changes two names at once.
- The fixes of V2, V7, U1 and G8 have only been read by a second person, and not attacked.
- Updates were not tried in object stores, on Ray, with large manifests, two at once, or under cuts of the network.

## Inputs and learning

- The nightly script does not notice a held-out scene whose polygons are newer than its raster.
- On Dubai, `learn --scores` now has a boundary F-score of 0.575 and a road IoU of 0.429, where 0.588 and 0.435 had been published. Both miss the bars of `benches/learning_maps.py`.
- A file's mask is lost after `astype`, which leaves no trace of the file. One case each of int8 beside int32 in a mosaic, EPSG:4979, names in Latin-1 and infinite logits gave the right labels. Sliver polygons were not tried.
- Nobody has attacked the fixes of tunnels, METIS under signals, tmpfs, the page or Ray.
- A report of `unfamiliar: 1` refuses nothing by itself.

## The cluster

- `fetch --state` may call a result lost when one read takes over 12 s.
- The second fix of D7 has only a unit test.
- The simulator's seeds 420001502, 16620006610 and 8007155237 pass at 34e2d569. Nobody has checked that they still take the course on which they failed.
- If the input of a lost result is gone, a fetch is unavailable and never refused, even after an earlier final verdict. We left that: it says why, the program gives up after a minute, and the input may return.
- A watcher that has waited long for its turn now gets at least 4 s to use it. No test has shown the old fault.

## Clusters with a store

- Not tried: your own etcd with a store, learning across a recovery, keys that expire, Azure, Google, and backups of many megabytes.

## What the last record did not check

An outside record of 70 minutes, with 11 seeds, 5,021 jobs and about 200 faults, was made before these fixes. It showed no wrong bit and no loss. It had no true power cut, no failing or full disk, no wrong clock and no delay. It did not check promises 3 and 27 directly, recoveries without a store, your own etcd, upgrades, turnover, most deadlines, fair shares, roots, browsers, or a map that is read while it is written.

## Around the latest fixes

- The simulator's seeds 420001502, 16620006610 and 8007155237 pass, but may no longer take their old course.
- A client that asks for a lost result less often than every 16 s may never get the final refusal, since [each verdict lapses](bugs/K406-no-final-refusal-for-a-crowd.md).
- A result counts as lost while its holders are up and cannot read their disks.
- Without a store, the recorded histories would not notice a needless suspension of tokens: whether the survivors saw the quorum end depends on timing.
- A worker that is forked during a call can still hang where `memfd_create` is forbidden.
- A map of 20 unnamed classes is refused as a guide.
- `test_a_publisher_that_wakes_after_a_later_job_leaves_its_map_alone` once found a late part of a proof. The sweep runs in the background, and the test had waited only for the drafts to go. It now waits for both. That cause is by reading.
- Nobody has attacked the dropping of spare copies under faults on real nodes. Its census asks only eight nodes, and former segments that cannot be imported count against `--disk`.
- Three runs of the promise check had breaches on an overloaded machine, which nobody has explained: a publication that stood still for 41 s (seed 81011), streams silent for over 1 s (81013), and a lost result out of reach for 80 s (81014).
- The fix of W9 is shown only in the simulator, and that of X206 only with a stand-in for an old program.
- An undo copies the old confidence, so a full quota may keep a cancelled job from ending.
- `user list` cannot show that a recovery has lost a new token's replacement of a leaked one.
- The rule for wild values cut a small island's recall from 0.85 to 0.77.
- `test_a_node_of_an_earlier_format_gets_no_vote_and_founds_nothing` failed once at a load of about 100 on 32 cores: a node sent `join` to the stand-in. The first came before any greeting, so it rested on the killed node's last one. The test now counts from when each node has greeted the stand-in.
- `test_a_job_that_waits_for_disk_names_what_could_be_forgotten` failed in the same run. Its job fitted, and had waited only while a new leader took two ended jobs for active. Now an upload takes the room.
- A repeated `POST /v1/jobs` gets 400 once its input is deleted, and a `Client` with relative paths breaks after `chdir`.
- By reading, `repair` sizes all shards of a result alike, and `level` always copies from the fullest holder, so one dead link may stall a move.

## From the work on 0.6.0

- `test_each_chunk_is_asked_for_once_and_an_absent_one_never` failed once on an overloaded machine, with 1.12 requests a chunk where 1.1 are allowed. The cause is unknown. With 48 copies on twelve cores, 6020ab01 and 87b68db4 each gave 1.024 in all their 24 runs.
- After the update that merges a map of 0.5.0 again, two more updates with unchanged inputs woke 8 and 5 tiles, and changed 8 and 21 pixels. A fresh map woke none. The cause is unknown.
- A repeated `--key` on a cluster still finds the old job after an edit that keeps a file's size and time. Such an edit during a job shows only at the next update.
- A map can be any user's input once its job is forgotten and its `.seamline` folder is removed.
- A machine that returns from the other side of a recovery has 15 s to reach the leader and 30 s to read its records. After that its jobs are unknown until it has imported them.
- In a script with keys, a repeat of `learn --validate` writes its weights again, and a repeat of an update that is older than the last 127 is refused.
- `predict` cannot see the mode of a PyTorch module inside a plain function.
- If another run takes a confidence's name just after the map's commit, the map is published without it and the run fails. An intent that 0.5.0 left pending is ignored, and not finished.
- A geostationary full disc refuses `--min-area` in hectares, and a feature that lies partly beyond a projection's horizon is refused.
- An update's `unmerged_patches` is only tested from above, so a count of 0 would pass.
- The sums of large Zarrs have not been tried on a cluster under faults. `SEAMLINE_SINGLY_PINNED_FILES=0` turns them on for small inputs.
