# Tests that fail by chance
<!-- Checking and measuring: How to find a race before it fails a run of 5,000 tests -->

Every full run of the Python tests had one to three failures, and never the same ones. A race that strikes once in a hundred runs cannot be found by repeating a suite that takes a quarter of an hour, so we looked for ways to make races strike.

## What found something

| Method | Size | What it found |
|---|---|---|
| Asking of each past failure whether the product was wrong | 3 failures | [A leak to revoked tokens](bugs/news-overtook-a-revocation.md), a limit on memory that was passed, and one wrong test |
| Stopping a random node for up to 0.3 s, two or three times a second | 701 tests of clusters | 7 failures: one test that did not wait for a sweep, one that counted a share over all nodes, four in which a node that stuttered rightly lost its lead or vote, and one job that did not end in time at a load of 300 |
| The same for up to 0.2 s, with a short delay before each fault | Over 500 | A painter that was still open no longer needed its deleted input |
| Delaying each fault by 0.5 s, and noting how long the job went on after it | 144 | No failure, but margins of 0.3 s and 1.7 s, where most have over 6 s |
| Printing both sides of each inequality that passed, by pytest's `pytest_assertion_pass` | About 50 functions | A count of bytes that was negative, and so proved nothing |
| Reading | The tests of clusters | Ray's head drew its port from the range of the other tests' clusters. Four Python tests and all property tests drew new cases in each run |

Reading gave the least for its cost. We had expected the limits on wall time to be the weak spot. They were not: at a load of 150 on 32 cores, a line that is due within 1.5 s came after 0.6, and a removal that is due within 5 s after 3.1. Each node has a session of its own, and Linux shares the cores between sessions.

## A reading of the newest tests

After [K401](bugs/K401-a-move-that-was-not-yet-recorded.md), a model that had written none of them read the tests of clusters and of publishing that had changed since 34e2d569. None of these races had failed a run. No limit, seed or workload was changed.

| Test | The race | It now waits for |
|---|---|---|
| `a_lost_result_is_made_again_while_a_node_keeps_restarting` | The leader logs an archiving before it commits that. With the disks wiped before the archiving, the test failed, since nothing was rewound | A confirmed status after the line (`await_decision`) |
| Both that use `await_move` | The same for a move. They passed in either order, but "after the move" might not have been that | The same |
| `results_in_the_store_outlast_a_snapshot_from_before_their_archiving` | `recover` changes nothing until a node has halted the restored etcd. That is from reading: a slow store did not stage it | The halt, as its neighbours do |
| `a_withdrawal_reaches_a_twin_that_a_stale_machine_has_brought` | Three of four voters commit the job's end, and the fourth could be killed without it | A read from that member |
| Two that look for a node's copy on its disk | A segment could be deleted between the listing and the read | The bytes, in whatever files remain (`has_written`) |
| Those that use `writers.kill_at` | A request could land after the half second that it was given, while the test copied the store | The store's answer to each |

Six other tests kill nodes soon after the line about an archiving. They passed with the kill several seconds before it, and are unchanged.
`test_forgetting_frees_a_full_store` allows 6 s for a sweep that comes after 4.0, even at a load of 200. A stall of 2 s would fail it.

## The limit on memory

With the least memory that admitted it, 76 MiB, one job peaked at 71 to 79 MiB. Only 34 of those were its heap. The program's code took 35 to 38, and we had set aside 28.

| Option | Result |
|---|---|
| Set aside 40 MiB | The peak is 77 of 88. But three jobs in the tests, which had kept to 128 and 450 MiB, were now refused |
| Set aside more for each thread | Not built. The code is the same for any number of threads, and 32 of them would have lost 40 MiB |
| **Leave at least 18 MiB idle,** where it had been a sixth of the rest | The peak is 77 of 87. Limits above about 140 MiB are as before |

## What is left

A node that stutters gives up the lead, and many tests look up the leader once and go on to rely on it. On a machine that stalls single nodes for a third of a second, some of those can fail. A node that is too small for the cluster's records peaks at 121 to 123 MiB of its 128 before it stops, which is steady but leaves little for a larger program.

Fixed seeds mean that CI tries no new cases. Somebody has to set `SEAMLINE_TEST_SEED` and `PROPTEST_RNG_SEED` now and then.

`test_a_crowd_shares_one_session_so_that_its_solvers_give_way` failed once, at a load of about 190, while builds beside it had been given ten to twenty times a session's weight. Its 33 nodes and five members of etcd share one session, and so had a small part of one core. The log shows a member that was killed for hanging, and a cluster that was not ready in 120 s. We take starvation for the cause, but did not stage it again. The test is unchanged.
