# Tests that failed under load
<!-- Many bugs at once -->

With six of pytest's workers on three busy cores, about ten tests failed in each run. None of the causes was in the engine. No limit was lengthened, and no test is retried.

| Cause | Fix |
|---|---|
| **The relay starved.** Where Linux shares the cores between sessions, each node has a share of its own, and all of pytest's workers had one between them. A relay that was late got more calls, and never caught up. The reference jobs of one process starved in the same way | Each worker is a session of its own (`tests/conftest.py`). The relay also no longer searches the nodes' open files for a caller that has hung up |
| **The job ended before its fault,** since the nodes outran the starved test | The same. The three tests in which this was seen also run the job of 400 rounds in place of 100, with the same faults and the same demands: `killed_and_restarted_before_the_last_has_recovered`, `flipped_bytes_on_every_disk` and `two_clusters_share_the_users_own_etcd` |
| **The first line was taken for round 1,** though a slow round has `progress` events before it | `jobs.next_round` reads on until a round |

Two more failed once in a run of the whole suite beside a second one, after the other fixes had landed:

| Cause | Fix |
|---|---|
| **`test_upgrades` took a restarted node's word that it was up,** and then counted the engines in another node's list, which did not have it yet | It waits for one list in which every node is up, and counts in that |
| **The fault of `test_one_machine_that_kills_its_processes_fails_no_confidence` did not strike,** since the map's only piece went to a healthy node three times | It goes on fetching until the fault has struck. Every fetch must still succeed |

## Failures that had nothing to do with load

| Test | Cause | Fix |
|---|---|---|
| `test_a_page_of_marks_forgets_no_other_job_that_had_the_same_key`, once, on a fast and quiet machine | The engine lost a job. It is [K35](bugs/K35-a-mirror-made-a-mark-for-a-job-that-nobody-forgot.md) | In the engine. The test is unchanged |
| The property test `messages_between_lanes_are_the_least_over_their_labels`, in 2 of about 160,000 cases, which is one run in 300 | The test's definition was wrong. Under Potts the solver charges nothing between two blocks' rest lanes, on purpose, even if they share no label. To charge less keeps the bound true. The test demanded the least over real pairs of labels, which differs if those lanes share none and the sender's is its cheapest | The definition has that rule too, and the test still demands equality, on the same inputs. A fixed case beside it reaches the rule in every run |
| `taking_over_by_a_stale_read_is_caught`, which never failed | It searched 7,605 seeds, and any change of the protocol could have made it search all 40,000 in vain | It is removed. `a_leader_that_believes_a_stale_read_is_caught` plants the same bug, demands the same broken promise, and needs no luck. After [a review](the-promise-checks.md#a-review-of-four-changes-since-b6061fe2) it was put back, with a search that begins at 7,600 |
| `test_the_next_leader_publishes`, which did not fail again | Since [F50](bugs/F50-a-piece-that-landed-late.md) a piece that lands late is removed by its node a moment later. The test could count the files in that moment | It still allows no other file too many, even for a moment, and waits only for the held piece to go |

## Set-ups that relied on luck

In each of these the engine did right. The limits, the faults and the demands are the same as before.

| Test | Cause | Fix | Runs |
|---|---|---|---|
| `test_a_flipped_bit_in_one_voters_database_changes_no_report_and_that_voter_is_replaced`, which once went through 30 leaders in vain | It took for granted that the damaged voter is needed for the cold start, but any two voters will do. The other two started first. The damaged member was replaced within 2 s, unread, so nobody could report its damage | n3's etcd is held back until the damaged member runs. The test asserts that this member started on its own data | 45 of 45 passed. With n1 made to hear of n3 last, the old test failed, and the new one passed 4 times of 4 |
| `test_a_voter_whose_database_has_lost_a_key_is_replaced`, which never failed | The same order would let it pass with the damage unread | The same | 18 of 18 passed |
| `test_submissions_that_come_back_with_input_that_hangs_keep_nobody_out_and_are_sent_on_again`, which never failed by itself | Its set-up tried again with the same keys, and a node waits four times as long for a key after each stall. One more try made the last answers take over 300 s. We know of nothing that causes such a try | Each try of the set-up has new keys | With one more try forced, the old test failed after 389 s, and the new one passed in 98 s |

### A second opinion

Somebody who wrote none of them compared these three, and two more in `test_budget.py`, with what they replaced. The machine was busy, so what follows about quiet ones comes from reading.

| Test | Is it as strict? | Can it fail by chance? |
|---|---|---|
| The flipped bit | Stricter. The fault and the demands are the same, and the damaged member must now have run | We found no way. n3's log is the oldest, so n1 always starts, and nobody has a quorum without it |
| The lost key | Stricter, in the same way | Very rarely, by reading. If only n2 or only n3 has etcd's last entry, n1 may rightly sit out the cold start, and the set-up then fails. That needs a commit in the instant in which the nodes are frozen |
| Submissions that come back | Yes. Each key has stalled exactly once, as was meant, and the demands are the same | **Yes, through the engine and not the change.** With an earlier build, one of the four got 422 in place of 503. By reading, they stall together, the first to be answered ends the child that they share, and `Subject::explain` then no longer finds another's call stalled. The test is right to demand 503. That is fixed as [H97](bugs/H97-a-stall-that-had-ended.md) |
| S44's burst of dry runs | For that bug it is stricter: a build without the fix answered 400 in 6 commits, and failed. It no longer demands that the leader stay, and its two limits are averages, so it would miss a single long stall with another cause | We found no way. Each answer waits for a commit that begins after its question, and only two are asked at once, at any speed |
| S45's renewals | Yes. It only asks once who leads. A build without the fix failed it | We found no way. On a very slow machine it could pass without having filled the queue |

## The runs

All were on 32 cores with a load of 55 to 230, so none shows what happens on a quiet machine. Those that kept their files in memory at least had fast disks.

| Commit | What ran | Result |
|---|---|---|
| b6061fe2 | The Python suite, with 8 workers | 2,626 passed, none failed |
| b6061fe2 | The test of K35, 28 times, in memory | 2 failed, as it had before |
| b6061fe2 with K35's fix | That test 12 times. Then, 5 times each and in memory, the newest 95 tests of clusters and maps, `test_history.py` and `test_the_next_leader_publishes` | 782 passed, none failed |
| The same | The tests of the protocol and the simulator, and 1,000 fresh seeds from 20270551000 | None failed |
| 9c4a3fba | The Python suite, with 10 workers | 2,735 passed, none failed |
| 9c4a3fba | The test of K35 48 times, and `test_the_next_leader_publishes` 100 times, in memory | None failed |
| 9c4a3fba | The Rust tests that use clocks, files or sockets: those of the node 40 times, and those of the commands, `io`, jobs and rasters at least 19 times | None failed |
| 3aab2e2d | The 20 newest tests of clusters and four of merges, 6 times each, in memory | 187 passed. Five repeats of one test failed because they shared a cluster, which had its user already. A suite runs it once |
| 3aab2e2d | The four tests of clusters that are expected to fail, 10 times each | None passed by chance |
| b6061fe2 211 times, and 9c4a3fba 89 times | Each of the 29 property tests, with fresh seeds | One failure in 8,700 runs, at b6061fe2. It is the one above |

`make test` at 23772af8, beside the promise check and a sweep of seeds at a load of up to 200, took 30 minutes. It passed 2,803 Python tests and failed two.

| Test | Cause | Fix |
|---|---|---|
| `test_a_description_that_names_millions_of_inputs_fills_no_node` | The engine had become fourteen times slower at it. That is [F64](bugs/F64-a-look-at-the-output-for-every-url.md) | In the engine. The test is unchanged |
| `test_a_damaged_state_of_a_job_that_has_ended_costs_only_time` | Its set-up was wrong. It damaged the first shard that it found, and demanded that its log be folded. Logs are folded in the background, and the process had ended with eight of nine done | It damages the first shard whose log is folded. The job, the damage and the demands are the same. Somebody else has read it, and agrees |

## A dead node's process id

At e2307ebf, beside a compiler and a sweep of the simulator, `test_a_node_and_its_children_keep_to_its_memory_after_another_dies` saw 1,902 MiB on a node of 256.
It went on measuring the node that it had killed, by its process id. That machine has 32,768 ids for all processes and threads, so a stranger can get one within seconds.
The failure did not say whose id it was, so this cause is inferred. The test now measures the three survivors, with the same limit, time and work. `MemoryLimit` had the same fault, and now leaves an id alone once its process has gone.

## A stream's end that came alone

At f23f10b2, at a load of about 150, `test_an_event_stream_ends_with_its_token` took a stream for open 2 s after its token was revoked.
Its helper knew the end of a stream only by the last chunk together with the line break before it. If no line had come since the test's first read, that break had been read already.
The logs fit that: the revocation came 0.6 s after the streams began, so they ended just before their second line was due. A reviewer reproduced it: on a quiet job the old helper took 20 of 24 ended streams for open, and the new one none.
The helper now remembers what came before. The 2 s and the assertions are unchanged.

## A test that a tighter admission had hollowed out

`test_a_job_that_waits_for_disk_is_logged_once` failed once in CI, with an upload that was refused. Admission had become tighter, so its large job now fitted. It was queued only for the half second after a small job's end, and the test passed because the reason then changed to none. If the job started before the next upload, it had claimed the disk.
The test now fills the disk according to the job's own estimate, and also asserts that the job still waits.

## Two that other changes uncovered

- **A dry run admitted a job that was then refused.** After a refusal for memory, the dry run tried a sample of the tiles and the submission did not. That showed once a sample could lower a job's memory. One function now decides for both, and `test_a_huge_job_lets_small_ones_in_and_gives_way_to_the_nightly_run` is unchanged.
- **Seed 8000000204 could not be recovered, and the simulated operator was wrong.** A fault had put an old disk into a scrapped machine. Only that disk had the newest identity, so the operator found no survivor that belonged to it. The real command hears only machines that answer. The operator now passes over scrapped ones, and the seed goes on to every later check.

## At a load of 700
A whole run of 63db9cae shared its 32 cores with the promise check, and five tests of clusters failed. Four waited in vain for a leader, for a node or for answers, and one got an empty answer. All five passed together at a load of about 120. We did not find their causes, and changed none of them.

- `test_an_admitted_job_starts_on_an_idle_cluster_or_says_what_to_forget`
- `test_uploaded_jobs_that_were_admitted_keep_to_the_memory_together`
- `test_a_crowd_shares_one_session_so_that_its_solvers_give_way`
- `test_a_job_that_the_cut_off_quorum_has_finished_stays_done_under_its_id`
- `test_dry_runs_through_many_nodes_keep_the_leader_no_busier_than_through_one`
