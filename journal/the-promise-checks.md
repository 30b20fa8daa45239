# The promise checks

`make promises` holds a cluster under load and faults against the frozen list of 109 promises, `tools/promise_check/PROMISES.md`.
[The guarantees](../docs/guarantees.md#checking-every-promise-on-one-machine) say how it works. Somebody who did not write the code runs it on new seeds, and
adds a row here for every run, whatever it shows. The first line of a run's `verdict.txt` has the counts. Each breach is a bug.

## The runs

| Commit | Seed | Nodes | Kinds of fault | Seconds | Faults | Jobs | Requests | Breaches |
|---|---|---|---|---|---|---|---|---|
| 80336a2 | Twelve runs | 3 to 7 | All 54 of that time | 8,400 | 331 | 19,762 | 470,507 | H2, H6, H7, H9 and A4. The end of the list has the result for each promise |
| 80336a2 | 807597 | 7 | 23 kinds out of `voters`, `uploads`, `crashes`, `cuts`, `disks` and `harder_disks` | 557 | 23 | 2,730 | 49,042 | H6: 24 streams |
| 80336a2 | 461011 | 5 | 15 kinds out of `minority`, `slow`, `machines` and `power` | 571 | 15 | 2,820 | 45,037 | H2: five jobs stood still for 42 s under `hung_disk`, with no reason. H6: six streams |
| 80336a2 | 439777 | 5 | `outages`, `operators` | 288 | 6 | 1,156 | 21,944 | H5: two jobs gave no reason while their output hung. H6: five streams |
| 80336a2 | 261612 | 5 | `hung_input` | 83 | 1 | 271 | 6,265 | H5: all jobs stood still for 38 s, with no reason |
| 80336a2 | 970942 to 970945 | 5, 7 | `make promises FAULT_SECONDS=20`: `holders_restart`, `firewall`, `poison`, `power_cut_twice` | 249 | 4 | 959 | 15,014 | None |
| 80336a2 | 662313 | 5 | The control: `power_cut_of_all`, `--without-fsync` | 99 | 1 | 333 | 5,195 | `nothing_is_recomputed` 124 times, as it must be. H6: three streams |

## What changed in the check

The first three rows are from before the check joined the project. Since then:

- Five kinds of fault are new: `hung_input`, `hung_output`, `disk_outage`, `troubled_drain` and `needless_recovery`. The first two show H5 in a record, which had needed a staged test.
- Two checks are new: `a_needless_recovery_changes_nothing` for promise 61, and `no_token_is_on_a_disk` for promise 76.
- `fetch` must give up within 63.5 s, and not 75 s. That is the promised minute, the 3 s of a last try, and the recorder's half second.
- The usual runs now draw from every kind. They had lacked `quorum_gone_for_good` and `hung_disk_and_power_cut`.

## What the check lacks

| Not in a record | Promises | What it would need |
|---|---|---|
| `cluster recover` while a living quorum is only cut off | 4, 61 | A way to keep the operator from one side of a cut. Clients reach every side |
| A full etcd, floods of requests, and the limits on jobs | 41, 80 | Runs of their own, since a flood rightly gets the other clients refused |
| Two jobs that publish to one OUT at once | 43 to 45 | A client that overlaps them. Each of today's waits for its last job |
| An object store, and a power cut of the outputs' disk | 43 to 45, 101, 102 | A store inside the sandbox |
| An input that changes or gives errors, and malformed requests | 37, 38, 40 | Checks that let some jobs rightly fail. Only poisoned jobs may today |
| Large jobs, a queue, and shares | 39, 62, 63, 81 | Jobs near a node's memory and disk. Those here are small, so that thousands meet a fault |
| New machines, an etcd of one's own, upgrades, and Ray | 57, 66, 67, 69 | Other clusters than the sandbox makes |
| The program's 3 s and 10 s, and a voter's 3 s | 29, 48 | A sight of what the program and the voters do, which no client has |

Promises 42, 58, 64, 65, 77 to 79, 82 and 83 concern single commands, or what no client sees. Promises 84 to 109 hold in one process. Only tests check those.
