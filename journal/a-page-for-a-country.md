# A live page for a country
<!-- For its users: What can the page truthfully say of a job's time left, and of a cluster in an outage? -->

**The problem.** Trying the page of 0.5.0 in Chromium found twelve faults. Three could cancel the wrong job, and [were mended first](bugs/V601-the-page-cancelled-the-wrong-job.md). Most of the others said something untrue: that all nodes were up or down, that a job had run for 0.39 s, or that "0.00 s" were left. The page also knew nothing of series, and drew a row for each of a thousand nodes.

## The time left

A job has three phases with paces of their own: round 1, which reads the input and takes most of a country's time, the later rounds, and publishing. The page measures the pace of the present phase. In round 1 nothing tells how many rounds will follow, so it says "over" and gives the rest of that round.

After that it must guess the number of rounds from the gap. We replayed jobs that converged in five rounds or more: the Dubai network's scores at smoothings of 4 and 12, and generated grids, in tiles of 32 and 64. After each round from the second on, we compared the guess with the rounds that were really left. The first set had 11 jobs and 122 guesses. The second, of other scenes and seeds, had 10 and 153, and was run after the first set's median had suggested the doubling.

| The gap goes on falling | Within a factor of 3: first set | Second set | Guess over truth, 10th to 90th percentile, in the second |
|---|---|---|---|
| As in the last round | 59% | 57% | 0.2 to 15 |
| As in the latter half of the rounds | 62% | 61% | 0.1 to 3.8 |
| As in all rounds | 64% | 40% | 0.15 to 3.1 |
| **As in all rounds, and the result is doubled** | **85%** | **75%** | **0.3 to 6.2** |
| As a power of the round, fitted to the latter half | 55% | 57% | 0.2 to over a million |
| As a power of the round, fitted to all | 65% | 78% | 0.4 to over a million |
| No model: as many rounds again | 60% | 58% | 0.2 to 7 |

We first wrote the second row, and it was hardly better than having no model. The gap falls in steps with long plateaus, so every recent rate is either far too fast or far too slow. The power law is as often near, but after a first plateau it foretells years. These jobs are small, and a country's gap may be smoother; we have not replayed one. Nothing foretells that a job will stall.

**A screenshot showed what the tests had not.** The page said "over 23 s" of a round that would take about a quarter of an hour, because the status counts the opening of the tiles as the first tenth of round 1. That tenth is now left out of the pace.

## Where the rented time goes

Each node counts what its solving threads do or wait for, and the survey brings those totals. The page adds them up in two bars: for the last minute, and since the nodes started, which for a rented fleet is the bill. They are the cluster's and not one job's, since an idle thread belongs to no job. The painting of a map runs on other threads, so it appears as "nothing to solve". A node that was gone before the page was opened is in neither bar.

## A thousand nodes

The header counts the nodes by their state, and the table has the first fifty, with the unwell on top, a search, and orders such as the slowest first. What makes the serving node ask all others is asked for every five seconds at that size. With 1,000 made-up nodes and 1,000 made-up jobs, Chromium's main thread was busy for 3.3 s of 20, in one run.

## An outage

The page used to ask for everything at once, and to draw when all had come. In an outage the list of jobs takes ten seconds to be refused, so the page went on showing the last good second. Each question now has its own loop, and waiting is itself shown. We froze the leader and two more of five voters, among six nodes, once:

| After | The page shows |
|---|---|
| 2.5 s | "3 of 6 nodes are up, 3 silent" |
| 2.7 s | "The cluster has not answered for 2 s", and all else fades |
| 4.2 s | The red band: no leader |
| 12.4 s | The reason, that etcd has no quorum. Before, the page stood still until this answer |

Without a leader, a node's membership calls every other node down. The survey of resources now asks all members in that case, and a node that answers is up. This needs no new message.

## How long a stopped job ran

A job's `seconds` end with its last saved round. The ledger had the cluster's clock at a job's admission and at its end, but a recovery starts that clock again and notes the end anew, so the difference would have been wrong after one. The leader now records the duration once. Our first try did so beside `ended_at`, and the test found it missing: a cancellation is committed before that is noted. It is now written into the transaction that ends the job.

## Downloads

The served GeoTIFF is not compressed, so that GDAL can read ranges of it. The page gave the whole transfer 30 s.

| Option | |
|---|---|
| Let the browser follow a link | It shows progress, but hides the node's reason for a refusal |
| Make a compressed TIFF on the node | The offsets come first, so the node would hold the whole file |
| Compress for whoever sends `Accept-Encoding` | Scripts would lose the length, and with it the sign that a stream ended early |
| **Compress on request, and limit only silence** | Chosen. The page counts the bytes |

8192 x 8192 pixels of `mosaic:` took 10.7 MB in place of 89.5, where `fetch` writes 8.5. With Chromium's throttle, 53 megapixels came in 5.7 s at 20 Mbit/s, and in 78 s at 1 Mbit/s. The saved file is still uncompressed.

## Logging out while the node is down

No script can remove the session's cookie, and we want to keep it so. The page therefore empties itself and sets a second cookie, which says that the user wants to leave. The page of any node on that host ends the session when it sees this. A mark in local storage would have reached only one port. Until some node's page has been open while its node answers, the session's cookie stays in the browser.

## What is left

- An update has no map on the page, since its job holds only the tiles that woke. The page gives the window of its changes.
- The survey has not been run on a thousand real nodes.
- Round 1's pace counts tiles, with data or without. Where the tiles without data are dealt unevenly in time, the time left swings.
- Publishing is foretold by the part that the nodes say is written. In one job of 81 megapixels with a confidence, that part stood at 44% three seconds before the end, so the page said 31 s. Round 1 of the same job was foretold to within a second or two.
