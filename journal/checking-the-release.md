# Checking the release
<!-- Checking and measuring: Whether the last changes of 0.4.0 kept every promise -->

**The problem.** The last changes of this release touched voters, tokens, publishing and updates at once. [The check before](checking-updates-and-rules.md) had ended with two promises broken: silent voters cost the quorum, and publishing could stand still without a reason.
Somebody who wrote none of the product kept one record under faults running from the start, read the changes as they came, and tried them against models of their own. [A mapping team's week](a-mapping-teams-week.md) has what came of trying the manual.

## What was found, and how

| Find | Way | Cause |
|---|---|---|
| Publishing stood still for 35 s without a reason, at 1% | The record | We had blamed a slow install, since both earlier cases were at 99%. In fact each new holder of the lease began to count at zero |
| A stream said `resumed` although nothing had moved | The record, after that fix | It took the lack of a status from a slow leader for the lack of a reason |
| Streams were silent for up to 5.6 s, where a line every second is promised | The record | A fix of the same day held every line until the node had the latest table of users |
| The confidence was 0.002 at a pin | Reading | A new measure for weights without a network took the mean of a pixel's vicinity |
| `polygons --overwrite` made a private file readable by all, and `--aoi` replaced a whole map by a part | Trying the siblings of mended faults | Both features came after the rule that they broke |

**We nearly dismissed the silent streams.** They first showed at a load of 400 on 32 cores, and we blamed the machine. They came again in the next run with a store, and not in two beside it without one.
Sorting them by user settled it: none of 34 was the operator's, who had a quarter of all streams and whose token needs no table. A breach under load deserves one look for a pattern that load cannot explain.

Nothing was found by 240 random updates with `--min-area`, by 240 random changes of pins that had to be reported as undone or not, or by the fuzzers on a new seed.

## What the record gained

- A viewer is revoked, a job is submitted, and the old token asks every node for it.
- With a real store, one `.zarr` has 72 chunks, so that the nodes write them straight to their names. It is read while it is being replaced, and some of its jobs are cancelled. Our first try was a longer strip, which passed and checked nothing: chunks grow with the map, so one row never has more than 32.

## The runs on the way

They shared 32 cores with builds, at a load of 70 to 400. No fault began after 240 to 330 s.

| Commit | Seed | Nodes | Faults | Breaches |
|---|---|---|---|---|
| 6af4c3c4 | 605561 | 3, 4 workers, a store | Of workers and the store | None |
| 6af4c3c4 | 525207 | 7 | `storage`, `authority` | None |
| 6af4c3c4 | 674919 | 7 | The upgrade from 0.3.0, and 9 of disks and operators | **Publishing without a reason** |
| 6af4c3c4 | 68365 | 7 | `merges`, `greed` | One job was cancelled on one side of a recovery and done on the other, which is [a limit without a store](../docs/limits.md#of-the-fault-model) |
| 6af4c3c4 | 186665 | 5 | `minority`, `slow`, `outages` | None |
| 7c7bee47 | 674919 | 7 | The same again | None |
| 7c7bee47 | 514328 | 5, a store | The upgrade from 6af4c3c4, and 2 with a recovery | **The false `resumed`, and silent streams.** One `fetch` succeeded after 82 s, where it should have given up after 60. We do not know why |
| 3e35ccec | 880091 | 3, 4 workers, a store | Of workers and the store | **Silent streams** |
| 3e35ccec | 48710 | 7 | The 4 of `silent_deaths` that had cost the quorum | None, after [the third fix](a-removal-that-blocks.md) |
| 3e35ccec | 472408 | 7 | 16 of crashes, cuts and power | None |

## The record of the final build

Seven runs of 200864b0 on new seeds recorded 85 minutes, 7,591 jobs and 102 faults, of all 86 kinds. Six ran side by side beside the whole test suite, at a load of 50 to 430, and the seventh had the three kinds that those had not reached.
**Nothing was lost and no bit was wrong, but two promises were breached.** Both are open, and on [the page of limits](../README.md#known-issues).

| Seed | Nodes | Faults | Seconds | Jobs | Breaches |
|---|---|---|---|---|---|
| 61278 | 7 | 22 of crashes, voters, power and turnover | 813 | 1,235 | None |
| 203166 | 5 | 13 of `minority,slow,disk_outage` | 818 | 1,289 | **A shared job was refused twice** |
| 884274 | 7 | The upgrade from 0.3.0, and 19 of disks, operators and poison | 780 | 1,341 | None |
| 797554 | 3, 4 workers, a store | 17 of workers and the store | 792 | 960 | None |
| 103750 | 7, a store | The upgrade from 6af4c3c4, and 6 with two recoveries and `full_etcd` | 954 | 1,195 | **Two jobs gave their reason late** |
| 561750 | 5 | 17 of cuts, greed and storage | 792 | 1,176 | None |
| 442768 | 7 | 8 of the three remaining kinds | 164 | 395 | None |

**The refused share.** A node was cut off from the leader just as a job was shared. It went on answering the friend with 403, where it should say 503 and let the client ask another. A test repeats that ten times in ten.

**The late reason.** With etcd full, a job that was publishing stood still from second 502. The leader stepped down only at 542, and clients had their reason at 546. Meanwhile requests for its status timed out, and its stream said only `waiting` and 1%.
Our guess is that a publication's reason comes only from the leader, which was alive but could confirm nothing. We looked at one of the two jobs. A later test, `test_a_job_that_is_publishing_says_in_time_that_etcd_is_full`, fills etcd under a publishing job, and every node gives the reason within 30 s. So that guess was wrong, and the late reason has not been repeated.

Recoveries beside a quorum ran only with a store. Without one they meet a known limit, as seed 68365 did.
