# Tests that failed under load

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
| `test_a_page_of_marks_forgets_no_other_job_that_had_the_same_key`, once, on a fast and quiet machine | The engine lost a job. It is [K35](K35-a-mirror-made-a-mark-for-a-job-that-nobody-forgot.md) | In the engine. The test is unchanged |
| The property test `messages_between_lanes_are_the_least_over_their_labels`, in 2 of about 160,000 cases, which is one run in 300 | The test's definition was wrong. Under Potts the solver charges nothing between two blocks' rest lanes, on purpose, even if they share no label. To charge less keeps the bound true. The test demanded the least over real pairs of labels, which differs if those lanes share none and the sender's is its cheapest | The definition has that rule too, and the test still demands equality, on the same inputs. A fixed case beside it reaches the rule in every run |
| `taking_over_by_a_stale_read_is_caught`, which never failed | It searched 7,605 seeds, and any change of the protocol could have made it search all 40,000 in vain | It is removed. `a_leader_that_believes_a_stale_read_is_caught` plants the same bug, demands the same broken promise, and needs no luck |
