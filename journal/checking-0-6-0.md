# Checking 0.6.0
<!-- Checking and measuring: Whether the release keeps every promise, and why two jobs stood still in silence -->

**The problem.** [The last records](checking-series-and-resampling.md#the-records) ended with two standstills that nobody could explain. No record had killed a detached series, updated one chunk of a Zarr, outlined a map on the nodes, lost a zone or upgraded one node at a time.
Somebody who wrote none of the product added those, read the last changes, and recorded the final build.

## What the record has gained

| Client or fault | What it does | What is demanded |
|---|---|---|
| `reissuing.py` | The nodes publish three editions of a series in turn under the same names, on a disk and in the store. Every fourth job is cancelled while it publishes | Each file is always of an allowed edition. Once the job has ended, all are of one |
| `death_between_two_dates` | It watches the series' folder, and kills all machines the moment that the first file is replaced | The same |
| `patching.py` | It updates one or two chunks of a Zarr of 540,000 columns in the store, reads it meanwhile, and restores some parents | The map is the earlier one or the later, and never a mixture. Its classes are certain, so they are known without the program |
| `outlining.py` | `polygons --cluster` on a map of nine squares | The bytes of one process |
| `zone_lost` | The largest minority of the core nodes and half of the workers vanish with their disks. Machines with new names come later | With a store, no job stands still for 30 s |
| `rolling_upgrade` | Each node in turn restarts with `--other-build`, which must have the same engine | No job stands still for 30 s, and no restart excuses one |

A fault at a random time would seldom meet an install, which takes a few milliseconds. So that one lies in wait.
The client of the long map first ran as an ordinary user, and its detached updates were rightly refused after a restore. It is now an operator.

## The two standstills

Their records were not kept, so neither cause is proven for its own seed. But each symptom was made again.

**A step that no client can see.** Round 0 has no report, and counts as the first tenth of the way to round 1. Its last tile makes the progress 0.1, and saving it leaves the progress at 0.1. The leader took that saving for a step, and began its 24 s anew.
With a store that held its writes for 19 s, and then a starved tile, a real job showed `running`, round 0 and 0.1 from 3.7 s to 43.1 s, with no reason. That fits seed 930920, whose job lost its reason without getting further.

**The check was blind.** The recorder dropped `progress` from lists of jobs. In a starved run a job got from 0.07 to 0.1, and so rightly lost its reason, but the only sight of that which counted was a list. That fits seed 587829, whose job's progress rose and was not counted. Lists now keep it, and somebody else found that as strict.

Our first guess was that a new leader inherits a lower progress than a client has seen. No record showed that. A load of 400 was not needed either: to pin a whole record to two cores starves it, and nobody else.

## Tests that others had removed or changed

One demand had become laxer, and is restored.

| Test of 0.5.0 | Judgement |
|---|---|
| `test_failed_companions.py` | Stricter. Two tests became one, which demands both files or neither at four points of failure, and that the first version is kept |
| `test_undone_confidences.py`, `test_undos_after_a_kill.py` | They moved into that file with the same demands. The kill that could come too late is now staged, and never skipped |
| `test_undos_in_lax_stores.py` | Stricter there: a store like MinIO may no longer keep a failed run's confidence |
| `test_changed_networks.py` | Its subject went with the announced break of promise 106. `test_predict.py` makes the same demands of calls without a version |
| `test_habits.py`, `test_coded_arrays.py` | Each input that now states its shape, its scale or `trust_input` falls under an announced break, and the new refusals are tested |
| `test_unlike_scenes.py` | Stricter for polygons beside a raster. The open bug of 10 bits beside 12 became a stated limit, with no change to the program |
| `test_nightly.py` | A warm start may now have the digest of a cold one. It must take fewer rounds and name its start. Its `--trust-input` follows an announced break |
| `test_others_files_in_a_state.py`, `test_masks_at_low_temperatures.py`, `test_fractions_in_a_penalty.py` | Their open bugs were mended, and each test became wider. But three cases of masks had been held to 1e-4, and were allowed 1e-3. They have their test again |

Of the tests that changed at the end, those of series, of fetching and of the checker's fractions only lost a mark or a refusal that has gone. One of the planner follows its new rule, that a run steps over one block.

Two changes had not been read by anybody else. A young job's packs gather for a sixth of its age, where it was an eighth. That changes only when an unsaved entry is written, the cap of 8 s stays, and the test that it satisfies is unchanged.
A sample is again timed by the wall clock. Its time decides how work is dealt and what a dry run foretells, and no answer depends on either.

## What was found in the last changes

| Find | Way | Outcome |
|---|---|---|
| The saving of round 0 hid a standstill | Above | **Open,** and without a test, since the only one that we have is timed. A fix let round 0's tiles reach only 0.09. With it a seeded test of the simulator missed its staged event, for a cause that was not found, so the fix was left out |
| A job stood in `publishing` for 31 s while 45 others ended. Its publisher led the cluster, and lost the store just after its commit. Once another node led, it began anew and waited 15 s for the store | Seed 336862 | Mended for that moment: it now only repeats its report. No record has shown the same before a commit |
| An update of a series undoes another reviewer's pins in silence, against promise 138 | Two updates in turn, each with its own pins | Mended: it warns |
| It replaces a date that another program has edited, against promise 139 | An edit with rasterio | Mended: it refuses |
| A job that was imported after a recovery stood still for 34 s, and gave no reason for the last 13. It seems that its 24 s began at the import | Seed 573707 | **Open,** and without a test |
| For 6 s after two sides had met, revoking a user of the other side got 404, with the way round, where jobs got 503 | The same | Left: the operator is told, and nothing is confirmed |
| In a store, no second machine looks at a commit any more | Reading | An announced break of promise 118. The earlier code also went on if no other machine saw it |

These trials found nothing:

| Mechanism | Trial |
|---|---|
| Tiles by rows | Twelve seeds of strips and stacks in a store, against the same files on a disk. They had merging, confidences, certificates, odd numbers of shards, a wiped node, windows, updates, series and marginals. The record's surveys now come in strips too |
| Updates and restores of a series | Nine changes of the settings were refused. Restores were right with a date that had been edited, in a copied folder, and with a map of change that one run had left out. The record has corrected series too |
| Hedged requests, listings by the last key, reading ahead | They were read, and then recorded |

## The records before the final build

The load was 50 to 320 on 32 cores. No record has a wrong bit.

| Program | Seed | Cluster | Seconds | Faults | Jobs | Breaches |
|---|---|---|---|---|---|---|
| 26d8a21e | 131519 | 5 | 708 | 19 | 1,398 | None |
| 26d8a21e | 336862 | 3 and 4 small workers, a store | 871 | 14 | 1,081 | **The 31 s above.** From 455 s on, thousands of refusals, and what follows from those: workers of 128 MiB have room for about a thousand jobs' records, so that run was too long |
| 26d8a21e | 369562 | 3 and 4 workers, a store | 307 | 5 | 508 | Four updates that were rightly refused, as above |
| 26d8a21e | 181997 | 5, with the clients on two cores | 885 | 9 | 307 | The blind spot above. **After two restarts the fifth vote took 65 s to come back,** where the check allows 60. Jobs ended meanwhile |
| 26d8a21e | 801390 | 3 and 4 workers, a store | 796 | 14 | 749 | None |
| 26d8a21e | 622093 | 7 | 841 | 9 | 1,150 | None |
| 26d8a21e | 573707 | 7 | 1,892 | 26 | 2,904 | **The 34 s and the 404 above. Two first lines took 1.1 and 2.1 s.** One cancelled job was done on the other side, which is A19. So are six other answers of 404 and one twin that was not listed yet: see below |

**A late recovery.** Under that load `cluster recover` took 56 to 59 s, where the timetable has 50. The steps after it were then all overdue, so the clients saw both sides in the instant of healing, and not 15 s later. That is the time before the sides have met, which A19 excepts. Those steps now keep their distances, and somebody else found that as strict too.

## The final build

The release build of 63db9cae met all 93 kinds of fault, on fresh seeds, beside the whole suite. The load was 500 to 740 on 32 cores for all but the last minutes, and the records had about seven of those cores.
Four clusters ran for 28 minutes each. Faults came so slowly under that load that three more were started for the kinds that were left. `full_etcd` and the small workers need short runs of their own. The rolling upgrade changed between this build and the `quick` one of the same code.

**No record has a wrong bit, a lost job or result, a round that went back, a mixed map or a leak. But the goal of no breach is missed:** eight of the nine clusters fail the check, seven of them on promises of time. Nothing was run again.

| Seed | Cluster | Seconds | Faults | Jobs | Standstills without a reason | Other breaches of time | Silences of over a second |
|---|---|---|---|---|---|---|---|
| 225471 | 7 | 1,682 | 32 | 697 | 3 | The fifth vote was not back a minute after a shortage | 6 |
| 884914 | 5 | 1,694 | 15 | 581 | 0 | Under six faults of a minority, some jobs stood still for over 30 s | 7 |
| 791237 | 7 | 1,685 | 12 | 742 | 5 | | 5 |
| 351214 | 3 and 4 workers, a store | 1,680 | 19 | 510 | 3, and one late reason | Jobs stood still for 36 and 41 s, under a turnover and the upgrade | 5 |
| 315019 | 7 | 647 | 8 | 216 | 0 | | 2 |
| 147282 | 7 | 703 | 6 | 310 | 4 | | 5 |
| 108865 | 3 and 4 workers, a store | 628 | 7 | 181 | 0 | | 0 |
| 308878 | 3 and 4 small workers, a store | 518 | 3 | 126 | 1 | One job stood still for 48 s while two workers were cut off from the leader | 0 |
| 207697 | 5 | 257 | 1 | 99 | 0 | | 0 |

- **One submission failed without cause,** under seed 884914 and between two faults. After 3 s the program said that a piece which it had just uploaded was not there, and exited with 1. No job had been confirmed. The cause is not known, and no test shows it.
- **Standstills.** The verdicts name 18 jobs, of which 17 have a low priority. We looked at five. In three, tiles were made again after a fault: the progress rose through values that a client had seen before, so the leader counted steps and the check did not. The worst of those got no further for 147 s, and gave a reason for most of that time. In a fourth the progress rose again too, with no earlier value in the part that we read. The fifth is the job of 48 s. It gave its reason in time, and has the symptom that [was thought to be mended](checking-series-and-resampling.md#the-records).
- **Votes.** Learners are added one at a time, and each took 18 to 31 s to be promoted. Jobs ended meanwhile.
- **Four records show less than they should.** Under seeds 308878 and 207697 one kind of job never finished, and no forgotten key was tried. Under 791237 and 147282 the quorum confirmed no `forget` while the sides were apart.

**What this does not tell.** The load was higher than in any earlier record, and the breaches of time are of the kinds that starving a record gave before. At loads of 50 to 300, four of the seven records of 26d8a21e and the one of cadf4415 (seed 554740, with a store: 528 s, 9 faults and 527 jobs) had no breach of time. But the last changes to reading ahead were recorded only here, so nothing separates their part from the load's. A record on a quiet machine should come first.
