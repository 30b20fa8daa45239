# Verdicts on the narrowings
<!-- Checking and measuring: Which limits in the documents are breaches of a promise -->

A *narrowing* is an exception, a limit or a warning that says less than Seamline has promised. At commit dbc47c72 the documents and the journal had 62, numbered W1 to W62.
A model judged them at bd604e57, by reading alone. Nothing was built or run, so a test that is named here exists, but was not seen to pass.
W1 to W3 were checked against the code. The other verdicts rest on the documents, the journal and the tests.
At 6195cb91 another model compared the verdicts with the README's known issues, the pages on bugs and the tests that are expected to fail.
W7, W13, W14, W33, W38, W52, the modes of W55 and the lost log of W59 were then tried on the program.

| Verdict | Meaning |
|---|---|
| Mended | The promise is kept again |
| No fix possible | No program could keep it, for the reason given |
| No breach | The limit takes nothing from the promise |
| Stands | The limit is kept by choice |
| Open | The promise is not kept, or not shown to be. A test that is named is expected to fail |
| Not yet examined | Too little was read for a verdict |

## The verdicts

Where the parts of a narrowing differ, each has a verdict of its own.

| Id | What it is | Verdict |
|---|---|---|
| W1 | Most voters return on old disks, and clients see an earlier state | **Mended** with `--store`: `test_a_majority_on_old_disks_is_halted_though_no_node_knows_better`. **No fix possible** without one, since [the disks look as they would after a power cut](#w1-a-majority-on-old-disks) |
| W2 | Both sides confirm after a recovery beside a living quorum | **Mended** with `--store`: `test_a_quorum_that_is_cut_off_confirms_nothing_once_the_others_are_recovered`. **No fix possible** without one, since [no message passes](#w2-two-sides-of-a-recovery) |
| W3 | Once most voters have stopped, all must return with their disks | **Mended** for one empty disk of four or five: `test_after_a_power_cut_that_empties_one_disk_of_five_the_cluster_needs_no_operator`. For [the rest](#w3-waiting-for-every-voter), **no fix possible** without a store, and **mended** with one: `test_a_power_cut_that_empties_two_disks_of_three_needs_no_operator` |
| W4 | A recovery gives up what only the missing machines knew | **Mended** with `--store`: `test_a_recovered_side_starts_with_all_that_the_other_has_confirmed`. **No fix possible** without one: a commit that no survivor has cannot be told from none ([Q21](bugs/Q21-a-survivor-that-could-not-be-read.md)). Tokens whose revocation may be lost are suspended. [X461](bugs/X461-a-missed-recovery-lifts-a-suspension.md) tells of a suspension that ended too soon |
| W5 | A recovery lacks an upload that only the missing machines had | **Mended** with `--store`, which has the upload before the job is confirmed ([K2](bugs/K2-R1-an-upload-confirmed-before-it-was-stored.md)). Without one, **no fix possible** while every copy is away. The job pauses, and goes on once a copy returns: `test_a_job_waits_for_an_upload_that_only_the_missing_machines_have` |
| W6 | A recovery during an upgrade fails a finished job | **Mended:** [A120](bugs/A120-a-recovery-during-an-upgrade.md), [Q23](bugs/Q23-a-stranded-job-was-archived.md). The job pauses until a machine that saw its end is back |
| W7 | An upgrade strands unfinished jobs, and old results give no confidence | **No breach** for unfinished jobs, as in W47: one engine computes a job, the changelog says to let jobs end, and only the saved round is promised. `test_users_jobs_and_results_carry_over` fetches it. **Open** for the confidence ([W7](bugs/W7-no-confidence-for-an-old-result.md)): `test_an_old_result_is_fetched_with_its_confidence` |
| W8 | A job fills the disks during an outage, and stays paused | **Mended** for its own copies: [A62](bugs/A62-a-pause-for-disk-that-outlasts-a-partition.md). **Mended** for piled-up results and spare uploads by [one account of room](one-account-of-room.md): `results_are_spread_again_when_a_node_is_back`, `spare_copies_of_an_upload_go_when_nodes_are_back` |
| W9 | A result is refused as lost while its copies are only out of reach | **Mended** for an absence of up to an hour ([W9](bugs/W9-lost-or-only-out-of-reach.md)). The refusal does not last ([E1](bugs/E1-a-failed-attempt-was-final.md)), and an input with the same bytes is taken ([Q25](bugs/Q25-the-same-bytes-under-a-new-time.md)) |
| W10 | Nodes and `fsync` are trusted, and the input must stay | **No fix possible** for disks and input: a false `fsync` answers as a true one does, and nothing can be recomputed from bytes that are gone. **No breach** for lying nodes, which are not among the promised faults |
| W11 | The README's "same answer" leaves out the weights | **No breach:** only the sentence is shorter. `test_learning_gives_the_same_bits_anywhere` covers them |
| W12 | A strait converges in one tile, and stalls in several | **Mended** for that scene: [M12](bugs/M12-a-proof-that-tiles-cost.md). A bay that stalls at a far smaller gap is **open:** `test_a_bay_with_strong_edges_converges` |
| W13 | More labels are wrong beside seams | **Mended** at the default settings: [J1](bugs/J1-a-trace-along-the-seams.md). **Open** in tiles of 64 at a tight tolerance, with 1.35 times as many errors there ([W13](bugs/W13-a-trace-in-small-tiles.md)): `test_seams_leave_no_trace_in_small_tiles_at_a_tight_tolerance` |
| W14 | A graph's answers are poorer in small tiles, or across districts | **No breach** for marginals, which are promised exact only on a tree in one district or in a lone tile. On a graph of 4 x 4, small tiles moved them by up to 0.09, with a true bound and a warning. **Open** for ties ([W14](bugs/W14-ties-across-districts.md)): `test_a_chain_of_ties_gets_its_optimum_in_several_districts` |
| W15 | A raster's bound holds only for its values as float32 | **Mended** for logits whose differences float32 loses, which [are refused](bugs/W15-logits-near-a-billion.md): `test_a_bound_holds_for_doubles_that_float32_cannot_tell_apart`. It **stands** for ordinary doubles: they are rounded to seven digits, and the bound is that of the rounded model, as reports say ([M59](bugs/M59-a-raster-is-read-as-float32.md)) |
| W16 | The largest runs were never made | **Mended** for the size of the job: [260 gigapixels on 400 nodes](four-hundred-nodes.md), on 50 machines. **Open** for a checked record of faults on separate machines or on over 25 nodes, no test yet |
| W17 | Stutters and crowds of nodes miss their targets | **No breach:** these are figures of speed. A live node that is taken for dead [costs time and no answer](a-crowd-of-nodes.md) |
| W18 | The contract names flags and commands that were missing | **Mended:** [the flags](../docs/commands.md) exist, and so do [`polygons` and `areas`](vector-files-in-and-out.md). Polygons in another CRS are taken: `test_pins_in_any_crs_and_format_give_the_map_of_their_raster` |
| W19 | A Dataset has lost the order of its store | **No fix possible:** it is identical to one that was typed in that order. Each pixel has the right class by name ([N55](bugs/N55-the-order-of-a-dataset.md)) |
| W20 | Percent, small labels and collars of zeros pass for scores | **Mended** where metadata or three corners show the mistake. **No fix possible** otherwise: [a sound input has the same bytes](bugs/percent-labels-and-collars.md) |
| W21 | A slice, flip, stride or stack has left no trace | **No fix possible:** an array that was made that way on purpose has the same values and metadata, and another right map |
| W22 | Weights accept an image in wrong tones, or of another place | **Mended** for most scenes of known ground, and **no fix possible** where [the same bytes can be sound](bugs/an-image-in-other-tones.md). Whether that explains the 13 negatives of 60 that still pass is **not yet examined.** The guard can refuse a sound image, which is **open:** `test_weights_from_one_place_take_a_sound_image_of_another` |
| W23 | A killed writer leaves no readable map | **Mended** for [a Zarr in a store](replacing-a-zarr.md): `test_a_killed_writer_leaves_a_zarr_in_a_store_that_all_can_read`. **Open** on NFS ([Q39](bugs/Q39-a-map-and-its-confidence.md)): `test_a_killed_writer_leaves_a_map_where_names_cannot_be_exchanged` |
| W24 | The manual no longer says that an interrupted writer clears up | **No breach:** it still does. See `test_an_interrupted_writer_clears_up_and_a_killed_one_is_cleared_up_after`, which sends `SIGTERM` |
| W25 | A failed job's map appears later | **Mended** for detached jobs, which wait for their storage: `test_a_job_whose_store_fails_after_its_commit_ends_only_when_its_map_is_in_place` |
| W26 | A job that is cancelled while publishing ends as `done` | **No breach:** a cancel after the commit comes too late. In the test of W25 the job stays `publishing`, and ends once, with its map in place |
| W27 | A job is `done` though no second machine has seen its map | **Stands,** with an argument. The witness guards against a publisher without the share. [Another machine has seen the very folder of the claim](leases-for-outputs.md), and only a node that sees that claim can commit. To wait for a second look would hold up a job whose map is in place |
| W28 | A new confidence lies beside the old map | **Mended** if the map is [refused or cancelled](undoing-a-companion.md): `test_the_confidence_of_a_job_that_ends_before_its_map_is_undone`. After a kill it lasts until `seamline versions` has run, with **no fix possible,** since no storage changes two names at once ([Q39](bugs/Q39-a-map-and-its-confidence.md)). The undo's own bugs are [X444](bugs/X444-an-undo-in-a-store-like-minio.md) and [X445](bugs/X445-an-undo-beside-the-new-map.md) |
| W29 | Some stores make the user remove old sidecars | **No breach:** the command is refused before any work, so no map is shown with the wrong ones ([F36](bugs/F36-F37-late-deletions-of-sidecars.md)) |
| W30 | Owner and permissions carry over only as far as the writer may give them | **No fix possible:** the kernel lets no ordinary user give a file away, and to write in place would show half a map |
| W31 | GDAL cannot place a rotated Zarr, and a vertical CRS is dropped | **Open,** with tests. [Both limits stand](bugs/W31-rotated-zarrs-and-heights.md) |
| W32 | Requests to a store are repeated for only three minutes | **No breach** in the three minutes, which the promise itself names. The 20 tries and the 30 s for a write are **not yet examined** |
| W33 | A file is known by size and time, with no sample of its bytes | **Mended,** for an edit that keeps both size and time ([W33](bugs/W33-an-edit-under-the-old-time.md)): `test_an_edit_is_noticed_though_the_time_of_its_file_is_put_back`. A related case on tmpfs is **mended:** `test_an_edit_through_a_memory_map_is_noticed` |
| W34 | A file's holes stay holes in a VRT that overrules its nodata | **Mended:** [such a VRT is refused](bugs/W34-a-vrt-that-overrules-nodata.md) |
| W35 | A denied sidecar counts as absent in a bucket that cannot be listed | **No breach:** the promise is about a sidecar that the store lists. Without that right, S3 denies missing files too |
| W36 | Two sentences on learning have left the manual | **No breach:** the behaviour is still tested, by `test_weights_follow_their_classes_into_a_legend_of_another_order` and `test_every_door_gives_the_same_weights_and_the_same_map_under_them` |
| W37 | A warm start needs an unchanged problem | **No breach:** the changelog of 0.3.0 announced it, and the job is otherwise a fresh one, bit for bit ([N30](bugs/N30-a-smaller-correction.md)) |
| W38 | A raster's certificate proves a coarser model | **No breach:** a raster's own certificate proves the bound for its float32 values, with no export: `test_the_certificate_of_a_raster_proves_the_bound_for_its_own_values`. Only `tools/check.py` needs a folder. That test has logits, and neither a guide nor weights |
| W39 | Tiny tolerances stall, and extreme temperatures or edges are refused | **No breach** for the tolerance: `stalled` is a true status, and the map is written. The refusals are **not yet examined** |
| W40 | A learned table of penalties can stall a map | **Open:** one case of `test_a_border_that_a_learned_table_makes_cheap_still_converges` |
| W41 | Graphs with huge masks stall or are refused | **Mended** for labeling without weights: [M73](bugs/M73-a-large-hard-graph-stalls.md). **No breach** for marginals and weights, since the promise lets a job say that it cannot ([M65](bugs/M65-masks-under-learned-strengths.md)) |
| W42 | The search gives up on a graph that has a labeling | **No fix possible** in general: the question is NP-complete, and `no_labeling` claims no proof ([M17](bugs/M17-a-hard-graph-in-parts.md)) |
| W43 | A tree with a huge robust region is refused | **No fix possible** in general: exact values would give a permanent, which is #P-hard ([M16](bugs/M16-M33-exact-robust-regions.md)). The refusal was announced |
| W44 | Two pages give 112 and 120 bytes for a border | **No breach:** [the budget is 112](soft-seams.md), and the manual no longer says 120 |
| W45 | Under one `version=`, `predict` keeps another network's windows | **Mended** for changed code and values ([Q42](bugs/Q42-another-network-under-one-version.md)). **Open** for files and a library's objects: `test_predict_notices_a_change_in_a_file_that_the_network_reads` |
| W46 | A repeated Python call needs the same `TMPDIR` | **Mended:** `test_a_call_can_be_repeated_under_its_state_with_another_tmpdir` ([N56](bugs/N56-repeating-a-call-with-arrays.md)) |
| W47 | Another engine cannot resume a `--state` folder | **No breach:** an unfinished job of an earlier release is promised only its saved round, which [`fetch --state` writes](../docs/upgrading.md) |
| W48 | An admitted job can outgrow the disk | **No breach** in the pause, which is promised. **Mended** for a job that was admitted to more than the nodes would give ([B6](bugs/B6-admitted-to-more-disk-than-it-got.md)): `test_a_job_is_admitted_only_to_the_disk_that_the_nodes_will_give_it` |
| W49 | Small jobs wait behind a full disk or slow tiles | **Not yet examined.** A large job that waits behind a tiny one, and holds back long ones, is **open** ([C401](bugs/C401-a-paused-job-held-up-all-long-ones.md)): `test_a_tiny_job_that_never_ends_keeps_no_large_one_waiting` |
| W50 | Too many records stop jobs, or end a small node | A queued job whose memory records have taken still waits, and now says so (G12): `test_an_admitted_job_starts_on_an_idle_cluster_or_says_what_to_forget`. The rest is **not yet examined** |
| W51 | A cluster that began with one or two nodes keeps that few copies | **Mended:** [added nodes bring more copies](bugs/W51-a-small-cluster-that-grew.md) |
| W52 | A node leaves only while three core nodes stay | **No breach:** a node cannot hand its copies and its vote to a machine that has them already, and replicas and voters are promised distinct machines. `drain` is refused with the reason (`test_workers_do_not_count_among_the_machines_that_a_drain_needs`). A node that was signalled works on, and leaves once another has joined: `test_of_three_nodes_that_are_asked_to_leave_at_once_only_those_go_that_can_be_spared` |
| W53 | Restarted, leaderless or far nodes answer later | **No breach** for a restarted node, which must catch up first, and says so ([A17](bugs/A17-an-old-disk-answers.md)). Names without a leader, and the 15 s for a far node, are **not yet examined** |
| W54 | A node that is cut off still serves a revoked token | **Mended** ([Q33](bugs/Q33-a-revoked-token-on-a-node-apart.md)): `test_a_node_that_is_cut_off_shows_a_revoked_viewer_nothing` |
| W55 | A hard link leads out of the roots | **No breach** where modes decide, since its maker could have copied the file ([S28](bugs/S28-hard-links.md)). **Mended** for POSIX access lists. **Open** for those of NFSv4 or SMB, which the code never asks for ([Q37](bugs/Q37-hard-links-nodes-and-disks.md)). That has no test and was not tried: it takes a mount whose server enforces such a list, and the kernel at hand listed neither file system |
| W56 | A flood of handshakes takes a core, and crowds out its own address | **No breach:** the promise protects the nodes, and clients at other addresses |
| W57 | Users can read others' maps, and learn of their jobs | **Mended** for maps: [Q34](bugs/Q34-anothers-map-as-an-input.md). **Mended** for reasons ([Q35](bugs/Q35-others-jobs-in-a-reason.md)): `test_the_reason_why_a_job_waits_names_nobody_elses` |
| W58 | A recovery loses a confirmed share | **Mended:** `two_histories_keep_every_share_that_neither_has_withdrawn` |
| W59 | A map's owner can be unknown | **No fix possible** for a map of 0.2.0 whose job is forgotten, since nothing ever recorded its owner. To refuse everybody would stop that owner's nightly job. [Any user may replace it](../docs/security.md#whose-files-a-job-may-replace), as in 0.2.0, and it is kept. A later map whose `.seamline` is removed is replaced for no user (`test_a_map_that_has_lost_its_log_goes_to_no_other_user`), but like a copy it can be anybody's input, which is **open** ([W59](bugs/W59-a-map-without-its-log.md)): `test_a_map_stays_private_without_its_log` |
| W60 | Fetches hung after much turnover | **Mended** for [those that queued behind lost results](work-follows-the-tiles.md#fetches-that-waited-for-nothing). [The failing seed](the-promise-checks.md#the-runs-at-5c4912d3) has since passed, with a third as many jobs |
| W61 | An importer seemed to delete a result that it had not saved | **No breach:** the check was wrong, and the result had been saved ([A110](bugs/A110-a-result-with-the-round-of-another-run.md)) |
| W62 | An etcd that lacks only rounds is believed at an upgrade | **Mended:** [Q24](bugs/Q24-an-etcd-that-lacked-only-rounds.md) |

## The three arguments that no fix is possible

A *voter* is a node that runs a member of etcd. A *watermark* names the last transaction that somebody has seen confirmed. With `--store`, [one object in the store](an-arbiter-in-the-store.md), the *arbiter*, holds the cluster's identity and watermark.

### W1: a majority on old disks

**The argument of [A18](bugs/A18-a-majority-goes-back.md) holds without a store.** In its test, two voters return on old copies and the third was down throughout. A power cut would have left the same three disks, and after that the cluster must resume.

**A living node can detect it only if it saw something later,** and the code uses such knowledge. The cold start (`crates/protocol/src/voters/cold_start.rs`) waits for every voter's log.
The survey (`crates/node/src/etcd/survey.rs`) refuses logs that are older than a known list of members. A leader (`crates/protocol/src/control/leader/mod.rs`) resigns when a node reports a watermark that etcd lacks.

The cold start does not wait for nodes without a vote, unless there was only one voter. So clients can see the earlier state before such a node is heard. To wait for them all would close that window, but one dead machine would then block every start.
The page's "byte for byte" is also too strong for [A106](bugs/A106-a-fault-beyond-the-limit.md), where the logs do show that one disk has gone back. They do not show that a commit was lost.

The arbiter (`crates/protocol/src/job/attestation.rs`) refuses an etcd that lacks its watermark. It cannot help if the store is put back together with the disks.

### W2: two sides of a recovery

**The argument of [A19](bugs/A19-two-sides-of-a-recovery.md) holds without a store.** The quorum must outlast a silent minority, and `recover` orders that minority to go on.

**A living node sees only silence,** which is the same for a cut and for a death. A quorum that answers within 10 s [stops the recovery](../docs/recovering.md#recovering-a-cluster). With a store, `Attestation::step` refuses a leader whose identity has been succeeded, so the old side confirms nothing more.

### W3: waiting for every voter

**[H36](bugs/H36-a-pause-with-every-machine-back.md) is mended where it can be.** `recoverable_log` does without one emptied voter of four or more.

**Its argument holds for the rest, without a store.** If one of three voters is empty, or two of five, a commit may have had only one other copy, and that disk may be old. [The model check](recovering-without-an-emptied-voter.md) loses a commit under each wider rule that was tried. So to end the pause would break the promise that nothing confirmed is lost.

**A living node can detect** that every voter has answered, which disks are empty, and that it has itself forgotten nothing. The code uses all three. It cannot tell whether a majority without it has committed more.

**With a store the argument fails.** The arbiter names the last confirmed commit, and the store has a backup of all that was confirmed. So `recover_from_survey` (`crates/node/src/etcd/founding.rs`) recovers from that once every voter has answered.
